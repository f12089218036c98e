package coordinator

// CountCheckouts implements replication.CheckoutCounter.
func (c *Coordinator) CountCheckouts() uint64 { return c.table.CheckoutCount }

// CountExpiries implements replication.CheckoutCounter.
func (c *Coordinator) CountExpiries() (count, lateCount uint64) {
	return c.expiredHoldCount, c.lateExpiryCount
}
