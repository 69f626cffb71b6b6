# A paused proxy's IDs were let go if its dispatcher restarted or stopped too

**Found by** an independent test of the [first fix](stopped-servers-answers.md).

**How it showed.** An answer waited in a paused proxy's kernel, and a repeat got a second prediction. The proxy's dispatcher had been restarted within 6 s of the answer, or had been paused just before the proxy.

**Cause.** That fix had the dispatcher remember the proxy's keys, and pin them if the proxy was silent as their holds ended. A restart lost that memory. A dispatcher that woke took old pings for new ones, and the proxy's hang-up for its death.

**Fix.** The registrars remember instead. Each reservation and renewal carries its proxy's number, and every dispatcher tells them when each proxy sent its latest ping. A silent proxy's keys are then kept as a silent gateway's are. Only its own word, at a graceful stop, shows that it has left.

**A twin.** The same test cut a gateway from the registrars and then paused it. The peer that carried its tunnel closed that, which looked like the gateway's death. A gateway now has a number too, and only the end of its latest connection counts, if that is direct (`TestASilentServersKeysAreKeptThoughItsTunnelCloses`).

**Tests.** `TestAnAnswerInAStoppedProxysKernelKeepsItsIDThoughItsDispatcherStopsToo`, `TestASilentProxysKeysOutlastTheirDispatcherButAreNotKeptForGood`, `TestOldNewsOfAProxyFreesNoKey`, `TestTheIDsOfAProxyThatRunsOrHasLeftComeFree`.

**Cost.** The IDs of a killed proxy's last 6 s stay duplicates for 2 minutes. A batch with a proxy's key has 4 more bytes for each key.
