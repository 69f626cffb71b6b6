package hostgate

import (
	"time"

	"larkspur/internal/serve/share"
)

// Party is whoever work is done for: a tenant, or in a cluster without tenants, a sender.
type Party struct {
	ID uint64
	// Share is its weight among the others.
	Share float64
}

const (
	// A tenant's ID is its config.Tenant.Sender, which is under FirstSender. Senders have the IDs from there on.
	FirstSender = 1 << 32
	// SenderShare is each sender's weight.
	SenderShare = 1.0 / 64
)

// kind is what work is for.
type kind int

const (
	urgent  kind = iota // admitted queries with about the usual deadline, or a shorter one
	patient             // admitted queries that can wait
	refusals
	kinds
)

// book is what each party owes one loop. Its zero value is ready.
type book struct {
	accounts []account      // of those that owe something, or have just been refused
	places   map[uint64]int // in accounts, by Party.ID
	latest   int            // the place that find last returned, since a connection's queries come together
	total    [kinds]Work
	weight   float64 // of all the accounts

	demands, weights []float64 // scratch
}

type account struct {
	Party
	owed [kinds]Work
	// The gate has been refusing the party's queries since refusedSince. That counts as over at refusedTill, unless it refuses more.
	refusedSince, refusedTill time.Duration
}

// find returns nil for a party that has no account.
func (b *book) find(p Party) *account {
	if b.latest < len(b.accounts) && b.accounts[b.latest].ID == p.ID {
		return &b.accounts[b.latest]
	}
	if place, owes := b.places[p.ID]; owes {
		b.latest = place
		return &b.accounts[place]
	}
	return nil
}

// fits reports whether all accounts together owe under the limit, or this one owes under its share of it.
func (b *book) fits(a *account, k kind, limit Work) bool {
	return b.total[k] < limit || a.owed[k] == 0 || a.owed[k]*Work(b.weight) < limit*Work(a.Share)
}

func (b *book) charge(p Party, k kind, work Work) {
	a := b.find(p)
	if a == nil {
		a = b.add(account{Party: p})
	}
	a.owed[k] += work
	b.total[k] += work
}

func (b *book) add(a account) *account {
	if b.places == nil {
		b.places = map[uint64]int{}
	}
	b.places[a.ID] = len(b.accounts)
	b.accounts = append(b.accounts, a)
	for k, owed := range a.owed {
		b.total[k] += owed
	}
	b.weight += a.Share
	return &b.accounts[len(b.accounts)-1]
}

// writeOff divides that much among the accounts by max-min fairness: what one doesn't need goes to the others. An account that
// floods gets its part of the lesser amount.
func (b *book) writeOff(now time.Duration, amount, lesser Work, floods func(*account) bool) {
	if len(b.accounts) == 0 {
		return
	}
	before := b.accounts
	b.demands, b.weights = b.demands[:0], b.weights[:0]
	for _, a := range before {
		b.demands = append(b.demands, float64(a.owed[urgent]+a.owed[patient]+a.owed[refusals]))
		b.weights = append(b.weights, a.Share)
	}
	level := share.Level(float64(amount), b.demands, b.weights)
	lesserLevel := level
	if lesser < amount {
		lesserLevel = share.Level(float64(lesser), b.demands, b.weights)
	}
	b.accounts, b.total, b.weight = before[:0], [kinds]Work{}, 0
	clear(b.places)
	for i, a := range before {
		paid := share.Allowance(a.Share, level)
		if floods(&before[i]) {
			paid = share.Allowance(a.Share, lesserLevel)
		}
		if paid < b.demands[i] {
			a.pay(Work(paid))
			b.add(a)
		} else if now < a.refusedTill {
			a.owed = [kinds]Work{}
			b.add(a)
		}
	}
}

// refusalsShare is high because a flood that needs more is left unread, and its callers then get no answer at all.
const refusalsShare = 0.75

// pay writes off less than all that the account owes. Its refusals get up to refusalsShare, and more only if its queries leave that. So a flood's
// refusals come out of its own share, and never take all of it. Urgent queries go before patient ones.
func (a *account) pay(amount Work) {
	forQueries := min(amount-min(a.owed[refusals], amount*refusalsShare), a.owed[urgent]+a.owed[patient])
	forUrgent := min(forQueries, a.owed[urgent])
	a.owed[refusals] = max(a.owed[refusals]-(amount-forQueries), 0)
	a.owed[urgent] -= forUrgent
	a.owed[patient] = max(a.owed[patient]-(forQueries-forUrgent), 0)
}
