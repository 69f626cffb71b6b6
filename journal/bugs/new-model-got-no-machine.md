# A new model got no machine beside dear ones

- **Found by:** a reading of the code.
- **How it showed:** Three models had a machine of $3 each, on a budget of $9. A fourth was added, and never got one, though machines of $1 would have served all.
- **Cause:** Only a cut swaps a model's last machine for a cheaper one, since with no money spare that model has none for a boot.
- **Fix:** The change is refused, with the amount to raise the budget by. To swap would let a new model stop one that serves.
- **Cost:** The operator must raise the budget first.
- **Test:** `TestANewModelIsRefusedUntilItCanHaveAMachineBesideTheOthers`.
