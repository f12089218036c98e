package layout

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestHashSlotMatchesCRC32AtEveryLength(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for i := range 100 * 256 {
		name := make([]byte, i%256)
		_, _ = random.Read(name) // It never fails.
		if actual, expected := HashSlot(name), Slot(crc32.ChecksumIEEE(name)%SlotCount); actual != expected {
			t.Fatalf("HashSlot(%x) = %d, expected %d", name, actual, expected)
		}
	}
}
