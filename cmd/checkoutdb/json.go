package main

import (
	"encoding/json"
	"fmt"
	"os"
)

// printJSON writes the output of --json.
func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func readJSONFiles[T any](paths []string) ([]*T, error) {
	values := make([]*T, len(paths))
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		values[i] = new(T)
		if err := json.Unmarshal(data, values[i]); err != nil {
			return nil, fmt.Errorf("decode %s: %w", path, err)
		}
	}
	return values, nil
}
