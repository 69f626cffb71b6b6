# One schedule of edits, restores and lost hosts

[The first schedule of restores](restore-facts.md#the-schedule) has three controllers, stand-ins for dispatchers and no registrars. It judges ratings, and stays for that.
`test/mixed` runs every role's real code in virtual time instead. The simulator wasn't used, since its checker knows no restore.

Each seed founds 1 to 7 controllers, and plays eight rounds of up to four edits and one upheaval. That is a restore of any backup on any number of old and new hosts, with any witnesses, late ones too;
a change of members; a host that never returns; old or empty disks at a minority or a majority; a restart with old flags; or the return of former members.

| what is checked | when |
| --- | --- |
| A version has one content, and numbers rise, at dispatchers too | at each version |
| The bill is within the saved budget, and the operator's | at each rent |
| Acknowledged changes, cuts and revocations stand, and the bill falls in time | after each upheaval. A restore excuses other changes, and with no witness all |
| Scores and model are right, and an ID that is sent twice gets one response, in two deadlines | at each of 20 queries a second |
| Every listed model answers | at the end |

The first 221 seeds had three failures: [a stray founder](bugs/stray-founder-waits-for-an-election.md) twice, and [a member that stayed out](bugs/member-on-a-disk-from-before-a-restore.md).
Seeds 5000 to 5999 were then played once, at `69efeaef`, and all passed.
It plays no real model, no EC2 tag and no upheaval during another.
