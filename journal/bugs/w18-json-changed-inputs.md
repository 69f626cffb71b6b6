# JSON changed inputs with no error

- **Found by** independent tests.
- **Showed** as a cut surrogate that reached the model as U+FFFD, two IDs that became one, an FP16 number on the wrong side of a tie, and -0 that Python read as 0.
- **Cause:** encoding/json replaces what isn't text. A 16-bit float was rounded to FP64 first. `-0` is an integer to many readers.
- **Fix:** one `unquote` reads values, names, IDs and parameters, and refuses such strings. At a tie the number's own digits decide. -0 is written as `-0.0`.
- **Not taken:** `big.Rat` for ties, which takes quadratic time over a long number.
- **Tests:** `TestAStringIsKeptOrRefused`, `TestANumberBesideATieGoesToTheNearerHalf`, `TestValuesThatJSONLacksPassThrough`.
