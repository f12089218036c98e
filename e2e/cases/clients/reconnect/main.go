// Reconnect runs closed-loop clients that open a TLS connection for each GET, and prints their counts and latencies as JSON.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"log"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

func main() {
	url := flag.String("url", "", "the URL of each GET")
	trustPath := flag.String("trust", "", "the file of trusted certificates")
	clientCount := flag.Int("clients", 600, "the number of concurrent clients")
	duration := flag.Duration("duration", 5*time.Second, "the time in which requests start")
	flag.Parse()
	trusted, err := os.ReadFile(*trustPath)
	if err != nil {
		log.Fatal(err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(trusted)
	client := &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: config}}
	var mutex sync.Mutex
	var clients sync.WaitGroup
	var latencies []int64
	counts, start := map[string]int64{"errors": 0, "over_1_s": 0}, time.Now()
	for range *clientCount {
		clients.Go(func() {
			for sentAt := time.Now(); sentAt.Sub(start) < *duration; sentAt = time.Now() {
				response, err := client.Get(*url)
				if err == nil {
					err = response.Body.Close()
				}
				latency := time.Since(sentAt)
				mutex.Lock()
				latencies = append(latencies, latency.Milliseconds())
				if err != nil || response.StatusCode != http.StatusOK {
					counts["errors"]++
				} else if latency > time.Second {
					counts["over_1_s"]++
				}
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	count := len(latencies)
	counts["requests"], counts["p50_ms"], counts["p99_ms"], counts["max_ms"] = int64(count), latencies[count/2], latencies[count*99/100], latencies[count-1]
	if err := json.NewEncoder(os.Stdout).Encode(counts); err != nil {
		log.Fatal(err)
	}
}
