package io.lumen.backup;

/**
 * A record of an import, with its position in the file.
 *
 * @param rowCount the rows that share its result; above 1 only for a key's repeated local times
 */
record ImportRow(BackupRecord record, long lineNumber, long rowCount) {}
