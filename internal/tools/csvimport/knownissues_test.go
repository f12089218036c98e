package csvimport

import (
	"context"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

type recordingStore struct {
	fakeStore
	created []client.NewSKU
}

func (s *recordingStore) CreateSKUs(_ context.Context, skus []client.NewSKU) (client.CreateCounts, error) {
	s.created = append(s.created, skus...)
	return client.CreateCounts{Created: len(skus)}, nil
}

// Each file was meant to give A the price 29900.
func TestMistakesThatGiveValidFilesAreImportedAsExpected(t *testing.T) {
	for name, input := range map[string]string{
		"cut within the last cell": "sku,stock,price\nA,5,299",
		"major units":              "sku,price,stock\nA,299,5\n",
		"foreign heading":          "sku,Prix,Unit price,stock\nA,29900,2600,5\n",
		"stray quote":              "sku,notes,price,stock\nA,\"tent\nfor two, 29900, 5\nC, peg 9\",100,9000\n",
	} {
		store := &recordingStore{}
		file, err := Read(strings.NewReader(input), Options{Kind: SKUs})
		if err == nil {
			_, err = file.Import(t.Context(), store, false, func(int, int) {})
		}
		knownissue.ExpectFailure(t, knownissue.Deterministic, err == nil && store.created[0].Price != 29900, "%s: created %+v", name, store.created)
	}
}
