package csvimport

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
)

// lossyStore loses the response to each patch of its one SKU.
type lossyStore struct {
	fakeStore
	sku          client.SKU
	appliesPatch bool
}

func (s *lossyStore) FindSKUs(context.Context, []string) ([]client.SKU, error) {
	return []client.SKU{s.sku}, nil
}

func (s *lossyStore) PatchSKU(_ context.Context, _ string, patch client.SKUPatch) (*client.SKU, error) {
	if s.appliesPatch {
		s.sku.Price = *patch.Price
	}
	return nil, &client.UnknownOutcomeError{Cause: io.ErrUnexpectedEOF}
}

func TestUpdateWithUnknownOutcomeIsSettledByItsRow(t *testing.T) {
	file, err := Read(strings.NewReader("sku,price\nA,4\n"), Options{Kind: SKUs, IsUpdate: true})
	if err != nil {
		t.Fatal(err)
	}
	for appliesPatch, expectedErr := range map[bool]error{true: nil, false: client.ErrOutcomeUnknown} {
		store := &lossyStore{sku: newFakeSKU("A"), appliesPatch: appliesPatch}
		if _, err := file.Import(t.Context(), store, false, func(int, int) {}); !errors.Is(err, expectedErr) {
			t.Errorf("with appliesPatch %t the error is %v, expected %v", appliesPatch, err, expectedErr)
		}
	}
}
