# A fleet that 0.4.0 had begun to name got no more names

- **Found by:** a model's reading of the code.
- **How it showed:** Only in tests.
- **Cause:** The two releases name in batches of different sizes, which together pass EC2's limit on tags.
- **Fix:** After that error, each instance is named alone.
- **Test:** `TestAFleetThatRelease040BeganToNameGetsAllItsNames`.
