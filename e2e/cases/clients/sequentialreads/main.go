// Command sequentialreads runs several Go clients until its standard input ends. Each reads one SKU in a loop.
// It prints each call that takes over 900 ms. The arguments are a PEM file with the roots, and a JSON object of named client.Config values.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const clientsPerConfig = 40

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func readRepeatedly(name string, store *client.Client) {
	for ; ; time.Sleep(250 * time.Millisecond) {
		start := time.Now()
		_, err := store.GetSKU(context.Background(), "TENT")
		if elapsed := time.Since(start); elapsed > 900*time.Millisecond || err != nil {
			fmt.Printf("%s %.2f %v\n", name, elapsed.Seconds(), err)
		}
	}
}

func main() {
	time.AfterFunc(5*time.Minute, func() { log.Fatal("the run has exceeded 5 minutes") })
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(requireValue(os.ReadFile(os.Args[1])))
	var configs map[string]client.Config
	if err := json.Unmarshal([]byte(os.Args[2]), &configs); err != nil {
		log.Fatal(err)
	}
	for name, config := range configs {
		config.TLS = &tls.Config{RootCAs: roots}
		for range clientsPerConfig {
			go readRepeatedly(name, requireValue(client.New(config)))
		}
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}
