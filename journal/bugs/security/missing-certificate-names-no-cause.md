# A missing node.crt was reported as "File does not contain valid certificates"

Status: fixed.

**Cause.** Netty read the certificate and the key in one call, and its message was passed on. Other files said "missing or unreadable".

**Fix.** The certificate is read first, by itself. Every failure passes `CredentialFiles.createReadFailure`, which names the file and whether it is
missing, a directory, unreadable for this user, empty or not UTF-8. An invalid line is named by its number.

**Test.** `CredentialsWriterTest.nodeNamesWhyAFileIsUnusable` and `clientNamesWhyItsDirectoryIsUnusable`.
