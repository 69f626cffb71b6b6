# `--overwrite models.ads` overwrote the model `ads.eu` too

- **Found by:** an independent tester, on real processes.
- **How it showed:** That model's rolled-back version started again.
- **Cause:** Fields were compared as text, and names may have dots.
- **Fix:** They are compared part by part.
- **Test:** `TestOverwritingAModelLeavesOneWhoseNameBeginsLikeIt`.
