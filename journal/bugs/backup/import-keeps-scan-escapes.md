# An edited record of a scan was imported with its escapes

- **Seen.** The manual said to delete one form of a field in order to edit the other. After `jq 'del(.value_hex)'`, the value `{"a":"x\ny"}` was stored with two backslashes, and the import reported success.
- **Cause.** The text of `scan --json` is escaped, and that of an import is literal. Only the hexadecimal form told them apart.
- **Fix.** A line with a `revision` comes from a scan. If such a line has a backslash in a field without its hexadecimal form, it is refused. So are two forms of the expiry that differ, of which one was ignored.
- **Rejected.** Removing the escapes of such a line would misread a value that the user has written literally.
- **Test:** `TestReadLinesNamesTheBadLine`.
