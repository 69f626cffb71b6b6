# Signals and damaged frames

**Problem.** A dispatcher panicked on a SIGTERM before its first configuration. Its stop opened the relay, whose change made the next turn call a policy that didn't exist yet.
A turn now does nothing until there is a configuration, since no query or machine has been taken by then.

**The search for more of the kind.**

| test | found |
| --- | --- |
| Each of eight roles, alone, gets a pause and a SIGTERM or SIGINT at seven times from its start | only that panic |
| A dispatcher with no configuration gets every kind of frame, in 65 bodies, from every role | nothing |
| A serving dispatcher's client and worker damage some of their frames | a panic, and two ways to have an idle cell refuse sound queries for 30 s or more |

In about one seed of 15, a ping's absurd round trip overflowed into a deadline centuries away, and that query never left the queue. Any client could do that. A query's age and margin are now bounded where it is admitted.
In about one of 100, a result's absurd times still had an idle cell refuse after that worker had gone. A result's times are now held within the time that its batch was open. Other absurd times made a machine's speed infinite, and the summary that held it panicked. Refusing such a result was not
built: a host that is suspended can make true times look impossible. With both bounds, 800 seeds pass. Each costs a few comparisons.
