# Exports of commit 8fcc7be were refused

Status: fixed.

They have export marks, but no `lumen_received_at`. Release 0.3.0 took that for an edited export, which it could not order against resets. No fixture of that commit existed.

An import no longer orders by time, so the check is gone. The end mark still detects truncation, and the checksum a deleted column.

Test: `BackupIT.restoresTheExportsOfEarlierReleases`, with real exports of all four releases.
