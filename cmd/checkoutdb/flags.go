package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// configFlag is embedded in every command that reads a configuration directory.
type configFlag struct {
	Config string `required:"" placeholder:"DIR" help:"Configuration directory: the output of init or export-node, or config/ in the directory of dev."`
}

func validateZoneRoundTrip(roundTrip time.Duration) error {
	if roundTrip < 0 {
		return fmt.Errorf("--zone-rtt is %s; it must not be negative", roundTrip)
	}
	return nil
}

// printJSON writes the output of --json.
func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
