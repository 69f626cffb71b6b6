// Package consensus keeps a replicated log that survives members returning with an empty, old or damaged disk.
//
// Its invariant is that a member takes part only once its state covers every vote and every acknowledgement that it has
// ever given, whatever its disk holds. So no saved command is lost while fewer than half of the members have lost data
// at once.
//
// The package drives etcd's Raft on a node.Env. Raft alone trusts every disk, and that fails like this. Of three
// members, A and B save a command while C is slow. B comes back with yesterday's disk, and A crashes. B and C are a
// majority, and elect a leader that has never heard of the command. Here B would instead wait until it had heard from
// A.
//
// # A member's life
//
//  1. New loads the disk, and sets it aside if it is damaged (verify.go).
//  2. The member recovers, at every start (recovery.go). It asks the others what they hold, and meanwhile neither votes
//     nor counts towards a majority. identity.go settles whose cluster the logs are, and electorate.go who must answer.
//     Status.Recovering says what it waits for.
//  3. It joins with the best log and the highest term that it was shown, and then runs plain Raft (ready.go,
//     election.go).
//  4. If it learns that it has been removed, it goes back to recovering (news.go).
//
// # A command's life
//
//  1. Propose queues it, for the present term only.
//  2. The leader appends it to its log, and syncs its own disk before it sends anything.
//  3. Once a majority has it on disk, each member gives it to its StateMachine, and the proposer gets the result.
//
// If the term ends between the last two steps, the proposer gets ErrInDoubt, since the next leader may yet commit it.
//
// # Beyond the invariant
//
// When a majority returns with old disks, the log itself can't show what is gone. MayHaveLostCommands tells the next
// leader to look for evidence elsewhere (lossterm.go). When a majority's disks are empty, the members wait for an
// operator's restore (restore.go).
//
// Members are added and removed by Raft's own membership changes, one at a time (Approach).
package consensus
