# A failed first `certs` left a folder that nothing mended

- **Found by** a reading of the code, and confirmed under a limit on file size.
- **Showed** as `certs` saying that credentials exist, and `--renew` that it can't read them.
- **Cause:** half an authority stayed behind.
- **Fix:** a first run that fails removes the authority that it made. A kill or power loss between the authority's two writes still needs the folder deleted.
- **Test:** `TestGenerateCanBeRunAgainAfterAFailedWrite`.
