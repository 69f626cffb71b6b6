# An idle HTTP/1.1 connection got a 408 after 20 s

- **Found by:** A review of this journal.
- **How it showed:** Some pools took it for their next answer.
- **Cause:** A connection was closed at an age of 45 s, so that no request on it would be older than the registrars' minute.
- **Fix:** They now vouch for five minutes, so the 45 s count from the last answer.
- **Cost:** Idle connections stay for up to 25 s longer.
- **Test:** `TestAnIdleHTTP1ConnectionIsKeptForFortySecondsAfterAnyAnswerThatKeepsIt`.
