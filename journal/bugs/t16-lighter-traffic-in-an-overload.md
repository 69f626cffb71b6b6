# T16: lighter traffic wasn't rated during an overload

- **Found by:** an independent check of the record.
- **How it showed:** Queries shrank to a quarter during an overload. The pool answered 2,900 a second, and stayed rated at 684.
- **Cause:** Any lighter mix was put off while queries were refused, in case it was a flood of small ones.
- **Fix:** A flood comes on top of the old traffic, and a change takes its place. So the mix is put off only while the rated one still arrives within it, at a tenth of the rating or more.
- **Test:** `TestLighterTrafficIsRatedDuringAnOverload`.
- **What failed:** Going by the latest second's load adopted a flood's mix just as it ended, since the mix is 2 s older. It goes by the overload's highest.
- **Left:** A mix that only gains small queries looks like a flood, and waits for the overload to end.
