# After an upgrade, `export` gave every model the same share

- **Found by:** an independent tester, on real processes.
- **How it showed:** Shares of 9 and 1 were exported as 1 and 1, so halving the second lowered the first model's demand.
- **Cause:** 0.5.0 saved only the scaled shares, and a missing given share was read as 1.
- **Fix:** It is read as the scaled share.
- **Test:** `TestSharesThatAnEarlierReleaseSavedKeepTheirRatio`.
