package admission

import (
	"hash/crc32"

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
	return ownerHash(crc32.ChecksumIEEE(name))
}

// ownerCounts has the number of queued and started requests of each ownerHash.
type ownerCounts struct{ counts map[ownerHash]int32 }

func (c *ownerCounts) isAtLimit(owner ownerHash) bool { return c.counts[owner] >= maxOwnerRequestCount }

func (c *ownerCounts) add(owner ownerHash) {
	if c.counts == nil {
		c.counts = map[ownerHash]int32{}
	}
	if owner != noOwner {
		c.counts[owner]++
	}
}

func (c *ownerCounts) remove(owner ownerHash) {
	if count := c.counts[owner]; count > 1 {
		c.counts[owner] = count - 1
	} else {
		delete(c.counts, owner)
	}
}
