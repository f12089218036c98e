package bench

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"time"
	"unsafe"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// authorizationPrefix and the idempotency key form a card authorization.
const authorizationPrefix = "auth_"

// workload computes each checkout from its index, so that a replay needs no stored request.
type workload struct {
	options *Options
	// runID starts every idempotency key of this generator.
	runID string
	seed  uint64
	ranks aliasTable
	// period is the time between checkouts, in nanoseconds.
	period float64
}

func newWorkload(options *Options) *workload {
	w := &workload{options: options, runID: newRandomID(), seed: rand.Uint64()}
	w.period = float64(time.Second) * float64(options.Shard.getCount()) / options.Rate
	w.ranks = newZipfTable(options.SKUs-1, options.Skew)
	return w
}

func newRandomID() string { return strconv.FormatUint(rand.Uint64()>>23|1<<41, 36) }

// getScheduledTime interleaves the shards' schedules.
func (w *workload) getScheduledTime(index int64) time.Duration {
	shard := w.options.Shard
	steadyTime := (float64(index) + float64(shard.Index)/float64(shard.getCount())) * w.period
	switch warmup := float64(w.options.Warmup); {
	case !w.options.RampUp:
		return time.Duration(steadyTime)
	case steadyTime < warmup/2:
		return time.Duration(math.Sqrt(2 * warmup * steadyTime))
	default:
		return time.Duration(steadyTime + warmup/2)
	}
}

// getSKUIndex returns the SKU with a popularity rank at a time. Rank 0 is the hot SKU.
func (w *workload) getSKUIndex(rank int, at time.Duration) int {
	if w.options.HotSetPeriod == 0 {
		return rank
	}
	const stride = 1_000_003
	return (rank + int(at/w.options.HotSetPeriod)*stride) % w.options.SKUs
}

// cart is a generated checkout with what is needed to check its answer.
type cart struct {
	index, total int64
	accountIndex int
	skuIndexes   []int
	// names is the memory of the request's strings, which the next generateCheckout with this cart overwrites.
	names []byte
}

func (c *cart) isGuest() bool { return c.accountIndex < 0 }

// drawAccountIndex draws uniformly from count indexes that start at first; with Options.Affinity, from those in the shard's slots.
func (w *workload) drawAccountIndex(random *splitMix, first, count int) int {
	o := w.options
	index := first + random.drawIndex(count)
	if !o.Affinity {
		return index
	}
	name := make([]byte, 0, 128)
	// The limit is reached only if the shard has almost no accounts.
	for range 100 * o.Shard.getCount() {
		name = o.appendAccountName(name[:0], index)
		if int(layout.HashSlot(name))*o.Shard.getCount()/layout.SlotCount == o.Shard.Index {
			break
		}
		index = first + random.drawIndex(count)
	}
	return index
}

func (w *workload) generateCheckout(index int64, c *cart, request *client.CheckoutRequest) {
	o, random := w.options, splitMix(w.seed^uint64(index)*0xd1342543de82ef95)
	switch {
	case random.drawChance(o.Cards):
		c.accountIndex = w.drawAccountIndex(&random, -math.MaxInt, math.MaxInt)
	case random.drawChance(o.Unfunded):
		c.accountIndex = o.Accounts + random.drawIndex(o.getAccountCount()-o.Accounts)
	case random.drawChance(o.HotAccountShare):
		c.accountIndex = random.drawIndex(min(o.HotAccounts, o.Accounts))
	default:
		c.accountIndex = w.drawAccountIndex(&random, 0, o.Accounts)
	}
	// A table of SKU names would cost two cache misses per line.
	var endStorage [4]int
	text := o.appendAccountName(c.names[:0], c.accountIndex)
	nameLength := len(text)
	text = append(text, authorizationPrefix...)
	text = strconv.AppendInt(append(append(text, w.runID...), '-'), index, 10)
	ends := append(endStorage[:0], len(text))

	lineCount := o.CartLines
	if lineCount == 0 {
		lineCount = [10]int{1, 1, 1, 1, 1, 1, 1, 2, 2, 3}[random.drawIndex(10)]
	}
	c.index, c.total, c.skuIndexes, request.Lines = index, 0, c.skuIndexes[:0], request.Lines[:0]
	hasHotSKU, scheduledAt, rankRandom := random.drawChance(o.HotSKUShare), w.getScheduledTime(index), w.newRankRandom(index)
	for line := range lineCount {
		rank := 0
		if line > 0 || !hasHotSKU {
			rank = 1 + w.ranks.draw(rankRandom.drawBits())
		}
		skuIndex := w.getSKUIndex(rank, scheduledAt)
		c.skuIndexes, c.total = append(c.skuIndexes, skuIndex), c.total+getPrice(skuIndex)
		text = o.appendSKUName(text, skuIndex)
		ends = append(ends, len(text))
	}
	c.names = text
	names := unsafe.String(unsafe.SliceData(text), len(text))
	request.CustomerID, request.IdempotencyKey = names[:nameLength], names[nameLength+len(authorizationPrefix):ends[0]]
	request.Payment = client.Payment{}
	if c.isGuest() {
		request.Payment = client.Payment{Authorization: names[nameLength:ends[0]], Amount: c.total}
	}
	for line, skuIndex := range c.skuIndexes {
		request.Lines = append(request.Lines, client.Line{SKU: names[ends[line]:ends[line+1]], Quantity: 1, UnitPrice: getPrice(skuIndex)})
	}
}

// newRankRandom returns the source of a checkout's ranks. It is separate, so that prefetchRanks needs no other draw.
func (w *workload) newRankRandom(index int64) splitMix {
	return splitMix(^w.seed ^ uint64(index)*0xd1342543de82ef95)
}

// prefetchRanks starts to load the element of w.ranks for a checkout's first draw.
func (w *workload) prefetchRanks(index int64) {
	random := w.newRankRandom(index)
	cpucache.PrefetchValue(&w.ranks[w.ranks.findIndex(random.drawBits())])
}

// splitMix is the SplitMix64 generator, which costs nothing to seed.
type splitMix uint64

func (s *splitMix) drawBits() uint64 {
	*s += 0x9e3779b97f4a7c15
	z := uint64(*s)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (s *splitMix) drawIndex(count int) int {
	index, _ := bits.Mul64(s.drawBits(), uint64(count))
	return int(index)
}

func (s *splitMix) drawChance(probability float64) bool {
	return float64(s.drawBits()>>11) < probability*(1<<53)
}

// aliasTable samples a discrete distribution in constant time (Vose's method). rand.Zipf needs an exponent above 1.
type aliasTable []struct{ threshold, alias uint32 }

func newZipfTable(count int, exponent float64) aliasTable {
	weights, sum := make([]float64, count), 0.0
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -exponent)
		sum += weights[i]
	}
	table := make(aliasTable, count)
	var small, large []int
	for i := range weights {
		table[i].alias = uint32(i)
		weights[i] *= float64(count) / sum
		if weights[i] < 1 {
			small = append(small, i)
		} else {
			large = append(large, i)
		}
	}
	for len(small) > 0 && len(large) > 0 {
		light, heavy := small[len(small)-1], large[len(large)-1]
		small = small[:len(small)-1]
		table[light].threshold, table[light].alias = uint32(weights[light]*(1<<32)), uint32(heavy)
		weights[heavy] -= 1 - weights[light]
		if weights[heavy] < 1 {
			small, large = append(small, heavy), large[:len(large)-1]
		}
	}
	return table
}

func (t aliasTable) findIndex(randomBits uint64) uint64 {
	return (randomBits >> 32) * uint64(len(t)) >> 32
}

func (t aliasTable) draw(randomBits uint64) int {
	index := t.findIndex(randomBits)
	if uint32(randomBits) < t[index].threshold {
		return int(index)
	}
	return int(t[index].alias)
}
