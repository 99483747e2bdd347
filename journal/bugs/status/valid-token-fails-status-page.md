# The status page and HTTP rejected valid tokens

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). RESP accepted tokens with `'` or `§`. The page rejected both, and curl got 401 for the second.

**Cause.** The page deleted quotes and non-ASCII characters, which a paste can add. The node took a header's bytes for Latin-1.

**Fix.** The page sends the token as entered, in UTF-8, and deletes those characters only after a refusal. The node decodes a header as UTF-8 if it is valid as such,
and otherwise as Latin-1, as before. Refusing such tokens in the file would have kept working nodes from starting after the upgrade.

**Cost.** A token that is pasted with quotes causes one failed authentication.

**Test.** `MonitoringIT.statusPageAcceptsTokensWithQuotesAndNonAsciiCharacters`, which fails without the fix. The script and its control passed 3 of 3 runs.
