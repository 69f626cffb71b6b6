# Sizes files were misread in silence

- **Found by** an independent test. Variants of our own samples, and a reading of the code, added more: a first row with a bad cell was dropped, a header or `#N/A` was taken for a comment, and percentages were mixed with plain numbers.
- **Showed** as a plan for a mean size that was off by up to 11 times.
- **Cause:** any column was read unless its heading had a word from a list, and a total was known only by an exact label in the first cell.
- **Fix:** a column is read only if every word of its heading is known, so a new word leads to a refusal. Totals are also found by their numbers. One decimal comma in a file makes `1,125` doubtful.
- **Cost:** files with headings such as `n,hits` were read rightly by luck, and are now refused. So is a first or last row that happens to be the sum of the others in both columns.
- **Test:** `TestASizesFileIsReadRightlyOrRefused`.
