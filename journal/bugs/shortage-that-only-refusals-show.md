# One model's sold-out type cost another its machines, every five and a half minutes

- **Found by:** a reading of the fix of H15, confirmed by a test in virtual time.
- **How it showed:** On a cloud that shows a shortage only by refusing, the other model's rating fell from 3,723 to 952 for a boot, again and again.
- **Cause:** Once a refusal was forgotten, the short model was entitled to all that it wanted of that type.
- **Fix:** Until the type launches again, the model is entitled to one machine of it, which is enough to find out.
- **Tests:** `TestNoMachineGoesForAShortageThatOnlyRefusalsShow`.
