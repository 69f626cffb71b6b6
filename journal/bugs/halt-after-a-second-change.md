# Replaced controllers' version halted the present ones after a later change

- **Found by:** a model's reading of the code.
- **How it showed:** Only in tests.
- **Cause:** Only the latest change of the controllers was remembered.
- **Fix:** The 64 before it are too.
- **Test:** `TestAVersionOfReplacedControllersHaltsNothingAfterALaterChange`.
