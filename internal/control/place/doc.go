// Package place decides which model versions each machine of a shared pool should hold.
//
// Its invariant is that no list outgrows its machine's memory, and that a copy is unloaded only for a more urgent need
// than the one it meets, judged by the copies that are loaded already. So a copy that moves is loaded before it is
// unloaded, a version never loses its last copy, and a pool whose machines and loads stay the same comes to rest.
//
// A query is split only among the machines of one cell, so a version's copies are of most use together. Each model
// therefore gets a few cells as its homes (homes.go), or for stock callers, all that it can (spread.go). A version's
// copies in one cell are a group, and a group's strain says how hard its load and its largest query press on them
// (strain.go). In each cell the needs are, most urgent first:
//
//  1. Each version that is sent queries has a copy.
//  2. Each group is safe: its machines can carry its load and split its largest query.
//  3. Each machine is fed: it holds groups that are busy enough to fill its spare time.
//  4. The memory that is left evens out the groups' strains, for bursts and growth.
//
// The package keeps no state, and its functions change no argument. Next works everything out again from the machines'
// lists, and returns one step. Divide says what those lists can carry, and a Cut what giving up a machine would cost.
// journal/placing.md has the designs that lost.
//
// # Words
//
//   - A load and a capacity are in products a second. To load a copy is to bring it into a machine's memory.
//   - A copy is listed from when it is ordered, and held once it has loaded. New copies are chosen by what is listed,
//     so that none is ordered twice. Loaded ones are given up by what is held.
//   - A group is wide if its machines can take most of the largest query at once, and is otherwise narrow.
//   - A stray is a group outside its model's homes.
//   - A cell's staples are its busiest groups. A machine's food is the load of the staples that it holds, and its
//     appetite is the food that it needs.
//   - A machine is picky if short batches waste much more of its time than of the others' in its cell. A lodger is a
//     quiet group that must live on such machines anyway.
package place
