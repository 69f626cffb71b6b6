# A caller that closed its half could get two predictions, with a short deadline

**Found by** a reading of the code.

**How it showed.** A caller sent a query with a deadline of 2.5 s or less, closed its half of the connection, and read slowly. A repeat after 9 s was answered, and so was the first attempt. It took no fault.

**Cause.** The server closed the socket at once, left the answer to the kernel, and let go of the ID. Only long queries kept the connection, since that delayed its end: `epoll` reports a socket with both halves closed as it does a broken one.

**Fix.** Every connection that has carried a response is kept until the caller's host has it all, and any other close resets it. The server ends its half at once, and tells the two reports apart by the socket's error.

**Test.** `TestAnIDIsHeldForACallerThatHasClosedItsHalf`, which now has a deadline of 2 s too.
