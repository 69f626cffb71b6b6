# A dispatcher whose host can't keep up

**Problem.** On sixteen separate dispatcher hosts the peak had 97.2% in time. Notes taken in each dispatcher showed that fourteen were
well, and two made nearly all the misses. One had 0.3 of a core withheld, and the other a slow processor. Their weights counted machines, so
they kept their whole share. On one host that was short of CPU, the same thing happened to all at once, and 5% were in time.

| in one second | median lag of results | margin for replies | calls |
| --- | --- | --- | --- |
| the fourteen | 0.3–0.6 ms | 2.7–4.5 ms | 6,000–6,900 |
| the two | 2.7 and 6.5 ms | 11.5 and 12.9 ms | 11,500 and 11,000 |

So it feeds on itself. Late frames widen the margins, wider margins shorten the calls, and more calls make frames later.
A second loop was in admission: a queue at its bound halved each query's time, and 8% of overload more than doubled the calls.

## Options

`bench peak` under `taskset`, on a host that did nothing else. Scale 0.27 needs about 4.6 cores. Each figure is the share in time of one
8 s run, and the variants took turns.

| variant | 5 cores | 4 cores |
| --- | --- | --- |
| nothing | 68, 36, 38, 47, 30, 74% | 5, 7, 6, 16, 10, 11% |
| park machines, at a lag of a seventh of the deadline | 89, 38, 45, 43, 31, 71% | 27, 27, 22, 31, 18, 32% |
| hold the margins down, and park at a tenth | 78, 35, 74, 94, 58, 93% | 15, 18, 17, 20, 20, 20% |

- **Refusing a share of queries** wasn't built. Below 80% load `pack` shortens its calls, so fewer queries aren't fewer calls.
- **Parking** takes a machine's calls along with it, and admission then refuses the excess. It helps only in deep starvation. A parked
  machine still answers eight beats a second, and those that remain ran shorter calls, so half the machines made nearly as many calls as all.
- **Holding the margins** makes some answers late at first, and lets the backlog clear. On a network that is really that slow it would be
  wrong for ever, so after 2 s without a cure the lag is accepted as the network's own.
- **Giving machines to the other dispatchers** loses no capacity. Each reports its lag to the registrars and gets the median back, so this
  too needs no controller. In virtual time, with one of two hosts weak, 70% were in time without it and 99.98% with it.
- **A short queue in an overload**, in the simulator at 108% of the rating:

  | longest wait, as a share of the deadline | calls a second in one cell (11,500 at the rating) | goodput |
  | --- | --- | --- |
  | as before | 25,600 | 95.1% |
  | 0.3 | 21,900 | 95.6% |
  | 0.2 | 15,000 | 95.7% |
  | **0.12** | 12,400 | 95.8% |

  A floor under each type's call time did little (21,500 at best): the accelerators' room kept the queue long. On a two-machine pool the
  short queue broke `2.goodput`, so it is only for cells with over 32 slots of one type.

**Chosen:** all four, in order of harm. Margins are held at once, machines are given after 0.6 s, and parked after 1 s.
[falling-behind.md](falling-behind.md) later changed when and what is parked.

## Wrong guesses

- **I acted after 200 ms at first.** That made a borderline host worse: 48–73% in time against 85–94% with nothing. On a noisy host it turned
  a hiccup into a collapse (84 and 94%, against 99.5%), partly because each move is a TLS handshake.
- **A relative test alone** gave machines away on a quiet host, at 0.9 ms against 0.2. It now needs a sixtieth of the deadline more.
- **The first escape from parking** took one late review at the floor as proof that the network was slow, and brought every machine back.
- **Admission refused beside idle machines.** On a slow host one turn's arrivals passed the bound by themselves. Looking for idle machines
  at any load took the virtual test with two weak hosts from 21% to 69%.

## One machine's slow path

One crowded worker host of eighteen made 2% of all answers late for seconds. The link's allowance is shared, so covering that host would
have cost every machine. Each machine now gets its own recent worst delay added, once over 8% of its results are tardy. An average would
have charged healthy machines for single hiccups, and still left a fifth of the slow ones' results late. That is by arithmetic, and wasn't
built. In virtual time, with 14 of 150 machines up to 22 ms late, 98.1% were in time without it and 99.8% with it.

That allowance fed the loop itself on a starved host. [short-stalls.md](short-stalls.md) has what replaced it.

## A host that stutters

One dispatcher host of eighteen heard its peers 20 to 50 ms late several times a second, for a whole minute, and kept all 208 of its machines.
The run had 97.9% in time, and clients ended 75,000 queries. Giving needed six late reviews in a row, and that host was on time in about one of three.

Late reviews are now strikes, which good ones take back slowly. A cell that has shrunk to 24 goes whole, and the dispatcher stays closed twice as long
each time the lag returns with its machines. In virtual time, with one of three hosts stuttering, 4.2 and 6.7% were missed after the first 10 s before, and
none after. On real hosts that host had recovered by the next run, and another, with half a core withheld, gave up its cell.

Two mistakes followed.

- **A slow worker host looked like a slow dispatcher**, once cells kept to a few hosts ([separate-hosts.md](separate-hosts.md)). At a million a second
  16 dispatchers gave machines away, which only spread them. A dispatcher now counts as behind only if its clients' pings are late too, and in the next run 2 did.
- **A closed dispatcher turned away machines that had nowhere else**, when the one that held them was stopped or cut off. An independent check found that
  all load was then lost, for up to 16 s in virtual time. A dispatcher that can't use a machine now says so, and such a machine gets in.

## One way to leave a host

A lone cell had its own way to the standby. It closed for 5 s without backoff, and sent its share of reviews with a stall in the survey's field for lag.
I tried to make one measure serve both. All figures here are from virtual time, one run each, and a bare percentage is the share missed.

| case | lag for cells, stalls for a lone cell (**chosen**, and as before) | mean lateness of pings, for both | stalls, for both | either one, for both |
| --- | --- | --- | --- | --- |
| a lone cell stalls for 50 ms three times a second, for 20 s | 1.06% | 0.29% | 1.06% | 1.06% |
| a lone cell whose machines slow either host's turns to 5 ms, for 60 s | stays | 7 moves | stays | stays |
| one cell of three has turns of 8 ms, for 10 s | leaves, 0.30% | leaves, 0.30% | stays, 0.45% | leaves, 0.30% |
| one of three stutters, for 10 s | 2.28% | 1.45% | 1.61% | 1.61% |
| one of three stalls for 15 ms once a second | stays, 0.31% | stays, 0.31% | leaves, 0.17% | leaves, 0.17% |
| one of two is weak, for 10 s | 3.72% | 3.36% | 1.67% | 1.67% |
| tests that fail | none | one stall of 45 ms moves machines | none are back 12 s after a cure | the same |

- **The mean can't tell load from a bad host** when the other is a standby, so the cell goes back and forth. It was smoothed with a gain of a quarter, and I tried no other.
- **Stalls can't see a host that is only slow**, as the two at the top of this page were.
- **Either one** leaves sooner, and missed less where it differed. But the share fades slowly, so a cell always goes whole and returns late, and on
  hosts that all hiccup up to half the cells could leave. It deserves a trial on real hosts.

So two measures stay, each with a field in the survey, and they feed one count of strikes, one closing and one hand-over. A share that is too high earns all
six strikes at once. Earning them one by one took 0.4 s longer at three stalls a second, and 1.6 s longer at one.

Then a lone cell whose two hosts stall in turn, for 240 s:

| a turn lasts | moves before | after | missed before | after |
| --- | --- | --- | --- | --- |
| 7 s | 34 | 5 | 14.7% | 9.2% |
| 10 s | 24 | 5 | 11.5% | 9.6% |
| 13 s | 18 | 5 | 9.6% | 9.4% |
| 20 s | 12 | 12 | 6.7% | 6.5% |

- **Backoff isn't free.** A cell that stays put stalls half of the time. Remembering a closing for 30 s ended the moves at turns of 20 s too, and missed 9.7%.
  It is remembered for 15 s, about where following the well host starts to pay.
- **A closed dispatcher reports no stalls.** When it did, the other sent its machines there, and each dialed 1,300 to 1,500 times in ten minutes, against 220.
- **A closing in a process's first 10 s lasted no time**, and nor did those that followed it. I found that by reading: no virtual clock starts at 0.

## Still open

- A host with much too little CPU still answers far less than it could.
- Giving takes seconds, so it does nothing for a host's bad spell of under one.
