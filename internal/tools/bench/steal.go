package bench

// StartStealMeter returns a function that reports this machine's steal time since now, as a percentage of all CPU time.
func StartStealMeter() (getPercent func() float64) {
	initialTicks := readMachineTicks()
	return func() float64 { return readMachineTicks().getStealPercent(initialTicks) }
}
