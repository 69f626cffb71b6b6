# NaN and infinity didn't pass between us and stock clients

- **Found by** independent tests.
- **Showed** as `invalid` for a request with `NaN`, and for an answer with `NaN` beside a binary output. tritonclient couldn't parse an answer with `1e999`.
- **Cause:** Python's words were replaced only in answers with no binary part. RapidJSON refuses an exponent over 308.
- **Fix:** the words are replaced in the one function that reads a body's JSON. Infinity is written as `2e308`, which tritonclient, Python and JavaScript all read as infinite.
- **Not taken:** writing `Infinity`, which isn't JSON, and would lose the whole answer for a strict reader.
- **Tests:** `TestPythonsWordsAreReadInEveryKindOfBody`, `TestValuesThatJSONLacksPassThrough`.
