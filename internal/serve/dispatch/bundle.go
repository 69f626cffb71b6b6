package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/share"
)

// bundle is an ingress.BundleCall. It keeps only what its queries' counts need, and opens a query for them once their replies have left.
type bundle struct {
	client *client
	party  *share.Party
	// These are as in wire.Query, and the same for all.
	keptBack wire.Shortage
	wanted   uint64
	deadline time.Duration
	back     wire.WayBack

	due, arrived, ready time.Duration
	members             []bundled
}

type bundled struct {
	assignment
	key      uint64
	products int
}

// bundlePool reuses them.
type bundlePool struct {
	spare []*bundle
	lent  wire.Query // to the query that is being counted
}

const maxSpareBundles = 1024

// OpenBundle returns nil for a pipeline's queries, which it must count itself.
func (cell *cellOf) OpenBundle(common *wire.Query) ingress.BundleCall {
	if cell.d.pipelines.Takes(common) {
		return nil
	}
	var b *bundle
	p := &cell.d.bundles
	if last := len(p.spare) - 1; last >= 0 {
		b, p.spare = p.spare[last], p.spare[:last]
	} else {
		b = new(bundle)
	}
	*b = bundle{
		client: (*client)(cell), party: cell.party, members: b.members[:0],
		keptBack: common.KeptBack, wanted: common.ModelVersion, deadline: common.Deadline, back: common.Back,
	}
	return b
}

// Add counts the query as open, so that the same bounds hold.
func (b *bundle) Add(now, due time.Duration, in *wire.Query) (shed []byte, err error) {
	a, shed, err := b.client.arrive(now, due, b.party, in)
	if err == nil {
		b.due, b.arrived, b.members = due, now, append(b.members, bundled{a, in.Key, in.Rows.Count})
		b.client.d.queries.open++
		b.party.Open++
	}
	return shed, err
}

func (b *bundle) Ready(now time.Duration) (spare time.Duration) {
	b.ready = now
	if b.keptBack == wire.ShortOfMachines {
		return 0
	}
	return b.client.spareWhenFull(now-b.due, b.deadline)
}

// End counts each run of like members with one query.
func (b *bundle) End(now time.Duration, failures []ingress.Failure) {
	d := b.client.d
	d.queries.open -= len(b.members)
	b.party.Open -= int64(len(b.members))
	for i := 0; i < len(b.members); {
		q, refused := b.count(now, &b.members[i], failures[i]), failures[i] == ingress.NoFailure
		for i++; refused && i < len(b.members) && failures[i] == ingress.NoFailure && b.members[i].assignment == q.assignment; i++ {
			q.countAgain(now, &b.members[i])
		}
		(*call)(q).Release()
	}
	b.client, b.party = nil, nil
	if p := &d.bundles; len(p.spare) < maxSpareBundles {
		p.spare = append(p.spare, b)
	}
}

// count opens a query for a member, and takes it through all that has happened to that.
func (b *bundle) count(now time.Duration, m *bundled, why ingress.Failure) *query {
	d := b.client.d
	in := &d.bundles.lent
	in.KeptBack, in.ModelVersion, in.Deadline, in.Back = b.keptBack, b.wanted, b.deadline, b.back
	in.Key, in.Rows.Count = m.key, m.products
	q := d.open(b.arrived, b.client, b.party, in, m.assignment, b.due)
	q.stop(b.arrived, q.noteShed())
	if why != ingress.NoFailure {
		q.cause = cancelled(why)
	}
	q.record.Ready(b.ready - b.due)
	q.countOutcome(now)
	return q
}

// countAgain counts one more refusal, of a member that differs from the query only in its key and its size.
func (q *query) countAgain(now time.Duration, m *bundled) {
	q.Size = m.products
	q.d.recent.arrive(q.limit, q.Size)
	q.noteShed()
	q.tallyOutcome(now)
	miss, _ := q.missCause()
	q.d.tally.Miss(miss, nil)
	q.d.log.AddAgain(&q.record, m.key, q.Size, miss)
}
