package sim

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// groupClock bounds the time of one order group from above: no minority of its wall clocks may advance that.
type groupClock struct {
	// offsets has the highest that each member's clock has had.
	offsets [layout.ReplicaCount]time.Duration
	// maxJump is the largest Node.monotonicJump. Before version.Second, only a leader's monotonic clock extrapolates the readings.
	maxJump time.Duration
	// readings has the bound at each logical time from firstTime on.
	firstTime int64
	readings  []int64
}

func (s *Simulation) getGroupClock(group layout.GroupID) *groupClock {
	if s.groupClocks == nil {
		s.groupClocks = map[layout.GroupID]*groupClock{}
	}
	if s.groupClocks[group] == nil {
		s.groupClocks[group] = &groupClock{firstTime: s.History.lastTime}
	}
	return s.groupClocks[group]
}

// ReadMajorityTime returns the Unix milliseconds that a majority of a group's clocks has reached, or would have if none had been set back.
func (s *Simulation) ReadMajorityTime(group layout.GroupID) int64 {
	clock := s.getGroupClock(group)
	for i, member := range s.Layout.FindGroupByID(group).Members {
		clock.offsets[i] = max(clock.offsets[i], s.Nodes[member].clockOffset)
		clock.maxJump = max(clock.maxJump, s.Nodes[member].monotonicJump)
	}
	offsets := clock.offsets
	slices.Sort(offsets[:])
	return s.GetTrueTime().Add(offsets[layout.ReplicaCount-QuorumSize]).UnixMilli()
}

// advanceTime returns a new logical time, and records the order groups' clocks at it.
func (s *Simulation) advanceTime() int64 {
	logicalTime := s.History.AdvanceTime()
	var highest int64
	for _, group := range s.Layout.Groups {
		if group.Kind != layout.Order || !group.HasServed() {
			continue
		}
		bound := s.ReadMajorityTime(group.ID) + 1
		if s.hasTopology || s.hasMajorityOf(&group, (*Node).hasClockJumped) { // A run with a topology starts at version.Initial.
			bound += s.getGroupClock(group.ID).maxJump.Milliseconds()
		}
		if highest = max(highest, bound); !s.hasResizes {
			s.getGroupClock(group.ID).addReading(logicalTime, bound)
		}
	}
	if s.hasResizes { // A target inherits the time of its sources, so group 0 has one bound for all.
		s.getGroupClock(0).addReading(logicalTime, highest)
	}
	return logicalTime
}

func (c *groupClock) addReading(logicalTime, bound int64) {
	for c.firstTime+int64(len(c.readings)) <= logicalTime {
		c.readings = append(c.readings, bound)
	}
}

// findLogicalTime returns the last one before the majority of a group's clocks reached timestamp.
func (s *Simulation) findLogicalTime(group layout.GroupID, timestamp int64) (logicalTime int64, isReached bool) {
	if s.hasResizes {
		group = 0
	}
	clock := s.getGroupClock(group)
	index := sort.Search(len(clock.readings), func(i int) bool { return clock.readings[i] >= timestamp })
	return clock.firstTime + int64(index) - 1, index < len(clock.readings)
}

// checkSaleTime checks that a sale has not applied to an outcome before the majority's clocks had reached its start.
// A timestamp by which no sale has applied is an estimate, which only a jump of a monotonic clock can advance.
func (c *checker) checkSaleTime(o *outcome) {
	isReached := func(timestamp int64) bool {
		logicalTime, isFound := c.findLogicalTime(o.request.Group, timestamp)
		return isFound && logicalTime < o.returnTime
	}
	maxLead := min(c.getGroupClock(o.request.Group).maxJump, grouptime.MaxLead)
	isCart := o.request.Operation == schema.Hold || o.request.Operation == schema.Checkout && o.request.Cart.Hold == nil
	for _, line := range o.request.Cart.Lines {
		sales, earlyCount := o.write.Sales[string(line.SKU)], 0
		for _, sale := range sales {
			if sale.StartsAt > o.CreatedAt || o.CreatedAt >= sale.EndsAt {
				continue
			}
			if !isReached(sale.StartsAt) {
				earlyCount++
			}
			isLineDeclined := (o.Code == schema.PriceChanged || o.Code == schema.PurchaseLimitExceeded) && bytes.Equal(o.SKU, line.SKU)
			isJudged := isCart && (o.Code == schema.OK || isLineDeclined)
			if isJudged && earlyCount == len(sales) || !isReached(sale.StartsAt-maxLead.Milliseconds()) {
				Failf("early sale: %v has a time in %+v, which had not started", o, sale)
			}
			c.Counters["outcomes during a sale"]++
		}
	}
}

func (n *Node) hasClockJumped() bool { return n.monotonicJump > 0 }

func (s *Simulation) hasMajorityOf(group *layout.Group, isMatch func(*Node) bool) bool {
	matchCount := 0
	for _, member := range group.Members {
		if isMatch(s.Nodes[member]) {
			matchCount++
		}
	}
	return matchCount >= QuorumSize
}

func (w *workload) readCustomerTime(customer []byte) int64 {
	return w.ReadMajorityTime(w.Layout.FindGroup(layout.Order, layout.HashSlot(customer)))
}

// drawSale returns nil, or a sale that starts and ends within a typical run, for the first customer's group.
func (w *workload) drawSale() *schema.Sale {
	if !w.DrawChance(w.salePercent) {
		return nil
	}
	startsAt := w.readCustomerTime(w.customers[0]) - 200 + w.Random.Int64N(1500)
	return &schema.Sale{
		Interval: schema.Interval{StartsAt: startsAt, EndsAt: startsAt + 1 + w.Random.Int64N(DrawElement[int64](w.Random, 500, 3000))},
		Price:    w.Random.Int64N(3), PurchaseLimit: DrawElement[int64](w.Random, schema.NoPurchaseLimit, 1, 2, 4),
	}
}

// getPrice returns the one that a customer sees.
func (w *workload) getPrice(sku *schema.Row, customer []byte) int64 {
	if sku.Sale != nil && sku.Sale.Contains(w.readCustomerTime(customer)) {
		return sku.Sale.Price
	}
	return sku.Price
}

func newSaleState(sale *schema.Sale) linearizability.Sale {
	if sale == nil {
		return linearizability.Sale{}
	}
	return linearizability.Sale{StartsAt: sale.StartsAt, EndsAt: sale.EndsAt, Price: sale.Price, PurchaseLimit: sale.PurchaseLimit}
}

func (c *checker) findSales(o *outcome) map[string][]linearizability.Sale {
	sales := map[string][]linearizability.Sale{}
	for _, sku := range o.listSKUs() {
		for _, r := range c.listAttributeWrites(sku, o, func(patch *schema.Patch) bool { return patch.HasSale }) {
			sale := r.Patch.Sale
			if r.Operation == schema.CreateSKUs {
				sale = r.Rows[0].Sale
			}
			sales[string(sku)] = append(sales[string(sku)], newSaleState(sale))
		}
	}
	return sales
}

// listAttributeWrites returns the creations and patches that set an attribute before o returned, and were not surely replaced before its call.
func (c *checker) listAttributeWrites(sku []byte, o *outcome, hasAttribute func(*schema.Patch) bool) (writes []*ClientRequest) {
	isPatch := func(r *ClientRequest) bool { return hasAttribute(&r.Patch) && bytes.Equal(r.Owner, sku) }
	var replacedBefore int64
	for _, r := range c.History.Requests {
		if isPatch(r) && r.getReturnTime() < o.callTime && r.Answer.Response.Code == schema.OK {
			replacedBefore = max(replacedBefore, r.firstCallTime)
		}
	}
	for _, r := range c.History.Requests {
		isCreation := r.Operation == schema.CreateSKUs && bytes.Equal(r.Rows[0].Name, sku)
		if (isCreation || isPatch(r)) && r.firstCallTime < o.returnTime && r.getReturnTime() > replacedBefore {
			writes = append(writes, r)
		}
	}
	return writes
}
