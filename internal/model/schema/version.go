package schema

import (
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// Version identifies the creation or patch that last set a SKU's attributes. It is random, because a counter would
// repeat after a rollback or a restore.
type Version uint64

// VersionBitCount is the size of a Version.
const VersionBitCount = 50

// NoVersion is the Version of an account, and of no SKU.
const NoVersion Version = 0

// NewVersion returns a random Version other than NoVersion.
func NewVersion(random *rand.Rand) Version { return Version(1 + random.Uint64N(1<<VersionBitCount-1)) }

// DeriveVersion returns the Version of a SKU whose attributes the first release set. It depends only on them, so
// replicas agree on it wherever their checkpoints were at the upgrade.
func (r *Row) DeriveVersion() Version {
	var buffer [32]byte
	attributes := codec.AppendBool(codec.AppendInt(codec.AppendInt(buffer[:0], r.Price), r.PurchaseLimit), r.OnSale)
	return Version(max(xxh3.Hash(attributes)>>(64-VersionBitCount), 1))
}
