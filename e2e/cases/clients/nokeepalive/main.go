// Command nokeepalive sends each checkout on a new TLS connection, at a fixed rate and without retries. It prints the
// number of timely commits among the checkouts of each second.
package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func sendCheckout(httpClient *http.Client, url string) (isCommitted bool) {
	key := rand.Text()
	body := fmt.Sprintf(`{"lines":[{"sku":"TENT","quantity":1,"unit_price":100}],"payment":{"authorization":%q,"amount":100}}`, key)
	request, err := http.NewRequest(http.MethodPost, url+"/v1/customers/"+key+"/checkouts", strings.NewReader(body))
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+os.Getenv("CHECKOUTDB_TOKEN"))
	request.Header.Set("Idempotency-Key", key)
	response, err := httpClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusCreated
}

func main() {
	url, trustPath := flag.String("url", "", "base URL of a node"), flag.String("trust", "", "PEM file of the trusted certificates")
	rate, secondCount := flag.Int("rate", 400, "checkouts per second"), flag.Int("seconds", 25, "duration of the load")
	timeout := flag.Duration("timeout", 2*time.Second, "timeout of a checkout, including its handshake")
	flag.Parse()
	roots := x509.NewCertPool()
	if content, err := os.ReadFile(*trustPath); err != nil || !roots.AppendCertsFromPEM(content) {
		log.Fatalf("read certificates from %q: %v", *trustPath, err)
	}
	transport := &http.Transport{DisableKeepAlives: true, TLSHandshakeTimeout: *timeout, TLSClientConfig: &tls.Config{RootCAs: roots}}
	httpClient, commitCounts := &http.Client{Timeout: *timeout, Transport: transport}, make([]atomic.Int64, *secondCount)
	var calls sync.WaitGroup
	startTime := time.Now()
	for index := range *rate * *secondCount {
		dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*rate))
		if time.Sleep(time.Until(dueTime)); time.Since(dueTime) > 500*time.Millisecond {
			log.Fatalf("the load lagged by %v, expected at most 500ms", time.Since(dueTime))
		}
		calls.Go(func() {
			if sendCheckout(httpClient, *url) {
				commitCounts[index / *rate].Add(1)
			}
		})
	}
	calls.Wait()
	for second := range commitCounts {
		fmt.Println(commitCounts[second].Load())
	}
}
