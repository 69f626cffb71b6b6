# Status hid a machine that served and was then refused

**Who found it.** An independent tester, who edited `config.pbtxt` in place.

**How it showed.** With all three machines refused, `status` said "3 serving" at a rating of 0, and gave no `accept-config` command.

**Cause.** The leader forgot the machine once it had been out of the pool for a while, and with it the digest that it had reported since. Dispatchers report only changes. A dispatcher's description of a worker also had no case for another digest.

**Fix.** A machine that a dispatcher still has, with a digest that isn't saved, is kept as one that has never served, until it has gone. It is described as `ejected`, with the cause.

**Test.** `TestAMachineThatServedAndIsThenRefusedKeepsItsDigestListed`.
