package schema

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// MaxPartitionCount is the most partitions of the feed, and the number of buckets of slots that a FeedChange distinguishes.
	MaxPartitionCount = 256
	// MaxWatchDuration is how long a leader holds a WatchEvents while it has no new event.
	MaxWatchDuration = 500 * time.Millisecond
)

// GetPartition returns the slots of one of count partitions of the feed. Saved cursors depend on this formula.
func GetPartition(index, count int) SlotRange {
	return SlotRange{layout.Slot(index * layout.SlotCount / count), layout.Slot((index + 1) * layout.SlotCount / count)}
}

// GetFeedBucket returns the partition of slot among MaxPartitionCount.
func GetFeedBucket(slot layout.Slot) int { return int(slot) / (layout.SlotCount / MaxPartitionCount) }

// FeedChange says which slots of a group can have got events since an earlier FeedChange.
type FeedChange struct {
	// Token is the Cursor of the next WatchEvents.
	Token   []byte
	buckets [MaxPartitionCount / 8]byte
}

// AddBucket takes a result of GetFeedBucket.
func (c *FeedChange) AddBucket(bucket int) { c.buckets[bucket/8] |= 1 << (bucket % 8) }

// Affects reports whether slots, which must not be empty, can have new events.
func (c *FeedChange) Affects(slots SlotRange) bool {
	for bucket := GetFeedBucket(slots.First); bucket <= GetFeedBucket(slots.End-1); bucket++ {
		if c.buckets[bucket/8]&(1<<(bucket%8)) != 0 {
			return true
		}
	}
	return false
}

// Append appends the encoding of c.
func (c *FeedChange) Append(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, c.Token), c.buckets[:])
}

// DecodeFeedChange decodes the output of FeedChange.Append.
func DecodeFeedChange(data []byte) (FeedChange, error) {
	reader := codec.NewReader(data)
	change := FeedChange{Token: reader.ReadBytes()}
	copy(change.buckets[:], reader.ReadBytes())
	return change, reader.Err()
}
