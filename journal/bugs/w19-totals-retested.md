# W19 again: five more sizes files with totals were misread

- **Found by:** an independent test of the first fix, through `larkspur plan`.
- **How it showed:** The mean size was off by 2 to 5 times, with no warning.
- **Cause:** Labels were matched without splitting `grand_total` into words. Sums and running shares had to be exact, though files round them, and a total's size could not be the largest.
- **Fix:** Labels are split as headings are. Shares may be rounded to a whole percent, and a total may have the largest size.
- **Tests:** `TestASizesFileIsReadRightlyOrRefused`.
