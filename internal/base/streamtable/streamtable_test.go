package streamtable

import (
	"math/rand/v2"
	"testing"

	"heathmoor.example/checkoutdb/internal/api/protocol/protocoltest"
)

func TestStreamTableAgreesWithMapAndStaysSmall(t *testing.T) {
	var table Table[uint32]
	random, expected, lastID := rand.New(rand.NewPCG(1, 1)), map[uint32]*uint32{}, uint32(1001)
	for range 100_000 {
		lastID += 2 + 2*(random.Uint32N(20)/19)
		expected[lastID] = new(lastID)
		table.Add(lastID, expected[lastID])
		for range 12 {
			id := lastID + 3 - random.Uint32N(200)
			protocoltest.ExpectEqual(t, "stream", expected[id], table.Find(id))
			if expected[id] != nil {
				delete(expected, id)
				table.Remove(id)
			}
		}
	}
	protocoltest.ExpectEqual(t, "count", len(expected), table.count)
	protocoltest.ExpectEqual(t, "old open streams do not keep the closed ones", true, cap(table.entries) < 8*table.count)
}
