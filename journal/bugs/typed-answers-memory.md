# A typed gRPC answer took memory before it was counted

**Found by** a reading of the code.

**Cause.** A negative INT8 takes ten bytes in typed contents. An answer was encoded into a growing buffer, copied into a growing message, and only then held against the gateway's limit. Two could be encoded at once.

**Fix.** It is measured first, room is found for it, and it is written in place. One that is larger than half of the limit still goes if nothing else is that large.

**Test.** `TestATypedAnswerTakesNoMemoryBeyondItsMeasuredSize`.

**Cost.** Typed integers are read twice, and in a large answer three times.
