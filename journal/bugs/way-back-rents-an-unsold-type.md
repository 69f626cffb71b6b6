# The way back could rent a type that has no saved instance types

- **Found by:** an independent reading of the code. It wasn't run on real processes.
- **How it would show:** This release rents no such type. `c2b517d` would rent the settings file's instances for it, at a saved price that was never meant for them.
- **Cause:** `backup --format 4` compared only the types that have instance types with the file.
- **Fix:** It compares all.
- **Test:** `TestTheWayBackRentsNoTypeThatHasNoSavedInstanceTypes`.
