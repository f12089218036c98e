package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const drainTimeout = time.Minute

// setting is the number of transactions in flight and the number of checkouts in each.
type setting struct{ concurrency, batchSize int }

// UnmarshalText parses CONCURRENCYxBATCH_SIZE.
func (s *setting) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text)+"\n", "%dx%d\n", &s.concurrency, &s.batchSize)
	if err != nil || s.concurrency < 1 || s.batchSize < 1 {
		return fmt.Errorf("setting is %q, expected CONCURRENCYxBATCH_SIZE with positive integers, such as 4x256", text)
	}
	return nil
}

type measurement struct {
	committedRate float64
	p99           time.Duration
}

// driver runs the closed loop and counts every checkout that was acknowledged since the data was loaded.
type driver struct {
	clusters
	isLastAgent       bool
	acknowledgedCount int64
}

// measureSetting sends load for warmup + duration and measures the replies that arrive during duration.
func (d *driver) measureSetting(ctx context.Context, s setting, warmup, duration time.Duration) (measurement, error) {
	sessions := make([]*session, s.concurrency)
	for index := range sessions {
		var err error
		if sessions[index], err = d.openSession(ctx, d.isLastAgent); err != nil {
			return measurement{}, fmt.Errorf("open session %d: %w", index, err)
		}
		defer sessions[index].close(ctx)
	}
	windowStart := time.Now().Add(warmup)
	windowEnd := windowStart.Add(duration)
	loadCtx, cancel := context.WithDeadline(ctx, windowEnd.Add(drainTimeout))
	defer cancel()
	latencies := make([][]time.Duration, s.concurrency)
	replyCounts := make([]int, s.concurrency)
	workers, loadCtx := errgroup.WithContext(loadCtx)
	for index, session := range sessions {
		workers.Go(func() error {
			for time.Now().Before(windowEnd) {
				batch := generateBatch(s.batchSize)
				sentAt := time.Now()
				if err := session.commitBatch(loadCtx, batch); err != nil {
					return err
				}
				replyCounts[index]++
				if now := time.Now(); now.After(windowStart) && now.Before(windowEnd) {
					latencies[index] = append(latencies[index], now.Sub(sentAt))
				}
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return measurement{}, err
	}
	for _, replyCount := range replyCounts {
		d.acknowledgedCount += int64(replyCount * s.batchSize)
	}
	sorted := slices.Concat(latencies...)
	if len(sorted) == 0 {
		return measurement{}, nil
	}
	slices.Sort(sorted)
	return measurement{float64(len(sorted)*s.batchSize) / duration.Seconds(), sorted[len(sorted)*99/100]}, nil
}
