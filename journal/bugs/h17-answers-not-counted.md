# H17, Q9: answers counted against no limit, and were encoded on the loop

**Found by** an independent test.

**How it showed.** A few small requests for large outputs took a dispatcher to 3 GiB. One answer of 171 MB of JSON froze its front for 2 s.

**Cause.** A query's meter had only its request. An answer was encoded whole on its front, and copied twice more on its way out.

**Fix.** A result is charged to the meter, and is `overloaded` if there is no room. One of over 96 KiB is encoded off the loop. As JSON it is measured, and then encoded again a piece at a time as the client takes it. HTTP/2 writes at most 256 KiB ahead of the socket, in turns among streams.

**Tests.** `TestUnreadAnswersTakeBoundedMemoryAndLeaveRoomForSmallOnes`, `TestALargeJSONAnswerIsNeverHeldWhole`, `TestLargeAnswersComeWholeByEveryProtocol`, `TestAResponseInPiecesIsTheSameAsWhole`.

**Choices.** Holding the JSON whole would let one slow reader take most of the room. Chunks would save the second pass, but a binary answer needs the JSON's length first.

**Cost.** JSON of over 8 MiB is encoded twice.
