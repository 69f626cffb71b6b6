package registrar

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
)

const (
	// ownPart of the burst is divided among the senders by their shares. The rest is spare.
	ownPart = 0.25
	// Without tenants, senders fall into senderGroups of equal shares.
	senderGroups = 61
	// refillEvery is well under a deadline. Keys that came in larger lumps would be won in bursts, which the machines would refuse.
	refillEvery = 2 * time.Millisecond
)

// CauseNoRoom tells a caller why its reservation ended NoRoom.
const CauseNoRoom = "its sender's IDs come faster than its share of the registrars' memory allows"

// quota admits new keys at a rate and burst that can't fill the table within Keep. A full table would refuse everyone until its
// keys expired, long after the flood had ended.
//
// Each sender has a bucket that fills at its share of the rate. What overflows goes to the other buckets by their shares. The rest
// is spare, and goes to whoever asks first.
type quota struct {
	rate, burst float64 // in keys a second, and keys
	spare       float64
	buckets     []bucket
	tenants     map[uint32]int // each one's bucket, by its Sender; empty without tenants
	version     uint64         // of the shares
}

type bucket struct{ share, keys float64 }

// shares has each tenant's share in one version of the configuration, by its Sender.
type shares struct {
	Version uint64             `json:"version"`
	Of      map[uint32]float64 `json:"of,omitempty"`
}

func sharesOf(v *config.Snapshot) shares {
	s := shares{v.Version, map[uint32]float64{}}
	for i := range v.Tenants {
		if t := &v.Tenants[i]; t.TokenHash != "" || t.Name == config.DefaultTenant {
			s.Of[t.Sender()] += v.Tenants.Share(t)
		}
	}
	return s
}

func newQuota(rate float64, maxKeys int) *quota {
	q := &quota{rate: rate, burst: burstPart * float64(maxKeys)}
	q.spare = q.burst
	q.divide(shares{})
	return q
}

func (q *quota) mostSpare() float64 { return (1 - ownPart) * q.burst }

// divide takes the shares, unless it has later ones. A tenant keeps what its bucket held, and a new bucket is filled from the spare.
func (q *quota) divide(s shares) {
	stillNoTenants := len(s.Of)+len(q.tenants) == 0 && q.buckets != nil
	if s.Version < q.version || stillNoTenants {
		return
	}
	newBucket := func(share float64) bucket { return bucket{share, share * ownPart * q.burst} }
	var buckets []bucket
	tenants := map[uint32]int{}
	for _, sender := range slices.Sorted(maps.Keys(s.Of)) {
		b := newBucket(s.Of[sender])
		if i, known := q.tenants[sender]; known {
			b.keys = q.buckets[i].keys
		}
		tenants[sender], buckets = len(buckets), append(buckets, b)
	}
	if len(buckets) == 0 {
		buckets = slices.Repeat([]bucket{newBucket(1.0 / senderGroups)}, senderGroups)
	}
	q.spare += keysIn(q.buckets) - keysIn(buckets)
	q.buckets, q.tenants, q.version = buckets, tenants, s.Version
}

func keysIn(buckets []bucket) (keys float64) {
	for _, b := range buckets {
		keys += b.keys
	}
	return keys
}

// refill lets some time pass.
func (q *quota) refill(elapsed time.Duration) {
	keys := q.rate * elapsed.Seconds()
	for overflowed := true; overflowed; {
		keys, overflowed = q.pour(keys)
	}
	q.spare = min(q.spare+keys, q.mostSpare())
}

// pour divides keys among the buckets that aren't full. It returns what is left, and whether that is because one has filled.
func (q *quota) pour(keys float64) (left float64, overflowed bool) {
	most, wanting := ownPart*q.burst, 0.0
	for _, b := range q.buckets {
		if b.keys < b.share*most {
			wanting += b.share
		}
	}
	left = keys
	for i := range q.buckets {
		if b := &q.buckets[i]; b.keys < b.share*most {
			level := min(b.keys+keys*b.share/wanting, b.share*most)
			b.keys, left, overflowed = level, left-(level-b.keys), overflowed || level == b.share*most
		}
	}
	return max(left, 0), overflowed
}

// own returns the keys that are left to a sender alone. A tenant that is unknown here has only the spare ones.
func (q *quota) own(sender uint32) *float64 {
	if len(q.tenants) == 0 {
		return &q.buckets[sender%senderGroups].keys
	}
	if i, known := q.tenants[sender]; known {
		return &q.buckets[i].keys
	}
	return &q.spare
}

// tenantOf returns a number for the sender's tenant, and its share. Without tenants, all senders are one.
func (q *quota) tenantOf(sender uint32) (tenant uint32, share float64) {
	if i, known := q.tenants[sender]; known {
		return sender, q.buckets[i].share
	}
	if len(q.tenants) > 0 { // it has been revoked
		return sender, 0
	}
	return 0, 1
}

// take reports whether the sender may have one more key, and counts it.
func (q *quota) take(sender uint32) bool {
	left := q.own(sender)
	if *left < 1 {
		left = &q.spare
	}
	if *left < 1 {
		return false
	}
	*left--
	return true
}

// refund is for a key that has been given back.
func (q *quota) refund(sender uint32) { *q.own(sender)++ }

// isShort reports whether most of the burst has been used. A registrar that copies this one must not allow it all over again.
func (q *quota) isShort() bool { return q.spare < q.mostSpare()/2 }
