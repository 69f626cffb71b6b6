# A registrar's return stopped every timed ID for 4 s

**Found by** an independent tester, on real processes. One registrar was down, and a second had restarted. When the first came back, every new timed ID was `unavailable` for 3 to 4 s. Plain ones were served.

**Cause.** While the others haven't caught up, an ID needs the grant of any registrar that seems to have more, since that may have the key. The one that returned refused every ID that was born up to 3 s
after its start. That meant "I may have lost it", and was read as "I may have it". Mending that changed nothing: the second registrar also copied the one that returned, and took over its floor.

**Fix.** It now records such a key, and says that its grant doesn't count, as it does for a plain ID that may be older than its memory. It still refuses a birth whose key it has had and dropped.
And a restarted registrar takes a source's floor only up to its own start, since it copies only for the keys that it granted before then.

**Cost.** None.

**Test.** `TestARegistrarsReturnRefusesNoTimedID`.
