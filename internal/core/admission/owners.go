package admission

import (
	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxOwnerRequestCount lets one customer have the largest batch and its retry at a leader.
const maxOwnerRequestCount = 2 * schema.MaxBatchSize

// ownerHash is the hash of the customer or SKU of a keyed write. Such writes wait for each other, so their number is limited.
type ownerHash uint32

// noOwner is the ownerHash of every other request, and of a refund, which names only its order.
const noOwner ownerHash = 0

// hashOwner returns the ownerHash of an encoded schema.Request.
func hashOwner(request []byte) ownerHash {
	operation, name, _ := schema.PeekKey(request)
	if !operation.IsKeyed() || len(name) == 0 {
		return noOwner
	}
	return ownerHash(xxh3.Hash(name))
}

// ownerCounts has the number of queued and started requests of each ownerHash. Ordinary traffic uses mostly buckets.
type ownerCounts struct {
	buckets [1 << 13]ownerBucket
	// overflow has the requests that found another owner in their bucket.
	overflow map[ownerHash]int32
}

type ownerBucket struct {
	owner ownerHash
	count int32
}

func (c *ownerCounts) getBucket(owner ownerHash) *ownerBucket {
	return &c.buckets[int(owner>>16)%len(c.buckets)]
}

// isAtLimit lets an owner whose requests are split between its bucket and overflow reach at most twice the limit.
func (c *ownerCounts) isAtLimit(owner ownerHash) bool {
	b := c.getBucket(owner)
	if b.count == 0 || b.owner == owner {
		return b.count >= maxOwnerRequestCount
	}
	return c.overflow[owner] >= maxOwnerRequestCount
}

func (c *ownerCounts) add(owner ownerHash) {
	switch b := c.getBucket(owner); {
	case owner == noOwner:
	case b.count == 0 || b.owner == owner:
		b.owner = owner
		b.count++
	case c.overflow == nil:
		c.overflow = map[ownerHash]int32{owner: 1}
	default:
		c.overflow[owner]++
	}
}

func (c *ownerCounts) remove(owner ownerHash) {
	switch b := c.getBucket(owner); {
	case owner == noOwner:
	case b.count > 0 && b.owner == owner:
		b.count--
	case c.overflow[owner] > 1:
		c.overflow[owner]--
	default:
		delete(c.overflow, owner)
	}
}
