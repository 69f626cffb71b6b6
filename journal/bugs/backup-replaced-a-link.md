# `backup` replaced a symbolic link

- **Found by** a reading of the code, and confirmed by the test.
- **Showed** as a link that became a file, while its target kept the old backup.
- **Cause:** `durable.WriteFile` renamed onto the path as given.
- **Fix:** it follows links, even to a file that doesn't exist yet, and refuses a pipe or a device.
- **Test:** `TestWriteFileWritesThroughALink`.
