# A change of the schedule could lose the day's cut-off

Status: fixed.

`cutoff schedule` removed the listed daily cut-off even if the new schedule had the same time. It was then
admitted again, and failed if a home had meanwhile stored a reading with a later time. The new schedule now
keeps it (`CutoffTest`).

The command also printed "next at" for a time under 15 s ahead, which is never listed. It now uses
`CutoffList.scheduledTime`, as the ring does.
