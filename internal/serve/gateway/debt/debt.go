// Package debt bounds the work that an event loop takes on, with no estimate of how much it can do in a second.
//
// Its invariant: all that has been admitted exceeds all that the loop has written off by at most twice the limit, and one piece of
// work for each party. The loop writes off a fixed amount in each of its turns, so its own progress is the clock. A loop with
// time to spare turns often, and nobody's debt grows. A full one admits just that amount in each turn, shared by weight.
//
// journal/overload.md has the designs that came before.
package debt

import (
	"sync"
	"time"

	"larkspur/internal/serve/share"
)

// Party is whoever work is done for. It must be comparable.
type Party interface {
	// Share is its weight among the others. It is safe on any goroutine.
	Share() float64
}

// Book is what each party owes one loop. Its zero value is ready, and it is safe on any goroutine.
type Book struct {
	mu       sync.Mutex
	accounts []account     // of those that owe something
	places   map[Party]int // in accounts
	total    time.Duration
	weight   float64 // of all the accounts

	demands, weights []float64 // scratch
}

type account struct {
	party  Party
	weight float64
	owed   time.Duration
	// behindUntil is until when the loop counts as behind with this party's work.
	behindUntil time.Duration
}

// behindDivisor keeps a trickle going for a party whose work always waits, such as a sender that only flow control holds back.
const behindDivisor = 8

// HasRoom reports whether the party may add work. It may while all together owe under the limit, or it owes under its share of that.
func (b *Book) HasRoom(p Party, limit time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.total < limit {
		return true
	}
	place, owes := b.places[p]
	return !owes || float64(b.accounts[place].owed)*b.weight < float64(limit)*b.accounts[place].weight
}

// Charge adds to the party's debt.
func (b *Book) Charge(p Party, work time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	place, owes := b.places[p]
	if !owes {
		place = b.add(account{party: p, weight: p.Share()})
	}
	b.accounts[place].owed += work
	b.total += work
}

func (b *Book) add(a account) (place int) {
	if b.places == nil {
		b.places = map[Party]int{}
	}
	place = len(b.accounts)
	b.places[a.party] = place
	b.accounts = append(b.accounts, a)
	b.total += a.owed
	b.weight += a.weight
	return place
}

// Behind says that the party's work stands in a queue. Until then, its debt is written off only slowly.
func (b *Book) Behind(p Party, until time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if place, owes := b.places[p]; owes {
		b.accounts[place].behindUntil = max(b.accounts[place].behindUntil, until)
	}
}

// WriteOff divides that much among the debts by weight, and returns what is still owed. What one party doesn't need goes to the others.
func (b *Book) WriteOff(now, amount time.Duration) (owed time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.demands, b.weights = b.demands[:0], b.weights[:0]
	for _, a := range b.accounts {
		demand := a.owed
		if now < a.behindUntil {
			demand = min(demand, amount/time.Duration(behindDivisor*len(b.accounts)))
		}
		b.demands = append(b.demands, float64(demand))
		b.weights = append(b.weights, a.weight)
	}
	level := share.Level(float64(amount), b.demands, b.weights)

	before := b.accounts
	b.accounts, b.total, b.weight = before[:0], 0, 0
	clear(b.places)
	for i, a := range before {
		a.owed -= time.Duration(min(b.demands[i], share.Allowance(a.weight, level)))
		if a.owed > 0 {
			b.add(a)
		}
	}
	return b.total
}
