package main

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

// startProgressBar redraws a bar on a terminal, and prints a line every few seconds elsewhere. Another goroutine calls getProgress.
func startProgressBar(getProgress func() (fraction float64, text string)) (stop func()) {
	const barWidth, clearLine = 30, "\r\x1b[K"
	interval, prefix, suffix := 5*time.Second, "", "\n"
	if info, err := os.Stderr.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		interval, prefix, suffix = 200*time.Millisecond, clearLine, ""
	}
	var printer sync.WaitGroup
	done := make(chan struct{})
	printer.Go(func() {
		for {
			select {
			case <-done:
				fmt.Fprint(os.Stderr, prefix)
				return
			case <-time.After(interval):
				fraction, text := getProgress()
				fmt.Fprintf(os.Stderr, "%s[%-*s] %3.0f%%, %s%s", prefix, barWidth, strings.Repeat("#", int(fraction*barWidth)), 100*fraction, text, suffix)
			}
		}
	})
	return func() {
		close(done)
		printer.Wait()
	}
}
