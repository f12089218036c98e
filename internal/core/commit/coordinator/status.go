package coordinator

// CountCheckouts implements replication.CheckoutCounter.
func (c *Coordinator) CountCheckouts() uint64 { return c.table.CheckoutCount }
