# A proxy's end was lost while every registrar was down

An independent tester changed a tenant's token while all registrars were down for 3 s. They then kept 136 IDs of that tenant's old session at a proxy, and after the next power cut served no ID until `release-ids`.

A dispatcher dropped any report that no registrar took, since a later one would follow. None follows an end. It now keeps up to 16,384 ends that came while it was connected to no majority, and repeats them once it is.

`TestAProxyThatEndsWhileEveryRegistrarIsDownIsNotWaitedFor` fails without that.

An end is still not acknowledged. It is lost if the dispatcher stops first, or has yet to notice that the registrars have gone. That costs the word, and no answer.
