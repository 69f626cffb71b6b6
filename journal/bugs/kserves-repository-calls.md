# KServe's loads didn't work by gRPC, and its failures were misread

- **Found by:** a reading of KServe's source.
- **How it showed:** By gRPC no model was named, so none loaded. A load that failed counted as a server that loads nothing, and a restarted worker unloaded nothing.
- **Cause:** KServe's messages differ from Triton's of the same names, and it has no index.
- **Fix:** The worker follows the extension that the server lists, and needs no index.
- **Test:** `TestVersionsAreLoadedSweptAndUnloadedOnKServeAndMLServer`.
