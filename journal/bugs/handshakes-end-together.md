# Hundreds of handshakes ended between two turns

- **Found by:** CI, in which `TestHandshakesThatWakeTogetherLeaveTheLoopItsTurns` failed now and then. An independent tester saw it fail 2 of 48 runs.
- **How it showed:** 135 to 275 of 500 handshakes reached the loop in one turn. The test's bound was 250.
- **Cause:** The [turnstile](handshakes-starve-the-loop.md) meters the time that handshakes compute for, and not the work that they leave to the loop. Its queue is first come, first served, so handshakes that wake together reach
  their last step together. That step took a median of 18 µs, and a tenth took 13 µs or less. A pass lasts up to 4 ms, which is 220 to 300 of them. The loop then adopted and greeted them all in one turn.
- **Fix:** A finished handshake needs one of 32 places, which the loop frees as it takes the connection. No turn gets more, however the goroutines are scheduled.
- **Cost:** A thousand connections that arrive together take 32 turns or more.
- **Test:** The same one, with a bound of 32. Without the fix it counted 135 to 180 in four runs.
