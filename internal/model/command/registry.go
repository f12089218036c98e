package command

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// Definition describes one log command.
type Definition struct {
	Type byte
	// Name is that of the constant.
	Name  string
	Kinds []layout.Kind
	// Since is the first cluster version in which a leader may propose the command.
	Since     version.Version
	IsRetired bool
}

var (
	orderKinds       = []layout.Kind{layout.Order}
	inventoryKinds   = []layout.Kind{layout.Inventory}
	participantKinds = []layout.Kind{layout.Inventory, layout.Payment}
	metadataKinds    = []layout.Kind{layout.Metadata}
	allKinds         = slices.Concat(dataKinds, metadataKinds)
	dataKinds        = []layout.Kind{layout.Order, layout.Inventory, layout.Payment}
)

var registry = []Definition{
	{Type: Record, Name: "Record", Kinds: orderKinds, Since: version.Initial},
	{Type: Abort, Name: "Abort", Kinds: orderKinds, Since: version.Initial},
	{Type: Commit, Name: "Commit", Kinds: orderKinds, Since: version.Initial},
	{Type: TermOffset, Name: "TermOffset", Kinds: orderKinds, Since: version.Initial},
	{Type: CoordinatorReconciled, Name: "CoordinatorReconciled", Kinds: orderKinds, Since: version.Initial},
	{Type: RestoredBackup, Name: "RestoredBackup", Kinds: orderKinds, Since: version.Initial, IsRetired: true},
	{Type: PeerPoint, Name: "PeerPoint", Kinds: orderKinds, Since: version.Initial},
	{Type: AcceptedLoss, Name: "AcceptedLoss", Kinds: orderKinds, Since: version.Initial, IsRetired: true},
	{Type: DataLossAcknowledgement, Name: "DataLossAcknowledgement", Kinds: orderKinds, Since: version.Initial, IsRetired: true},
	{Type: GroupTime, Name: "GroupTime", Kinds: orderKinds, Since: version.Initial},
	{Type: Heartbeat, Name: "Heartbeat", Kinds: orderKinds, Since: version.Initial},
	{Type: SalesVerified, Name: "SalesVerified", Kinds: orderKinds, Since: version.Initial},
	{Type: SalvageRequired, Name: "SalvageRequired", Kinds: orderKinds, Since: version.Initial},
	{Type: HoldsEnded, Name: "HoldsEnded", Kinds: orderKinds, Since: version.Initial},
	{Type: TimeSetBack, Name: "TimeSetBack", Kinds: orderKinds, Since: version.Second},

	{Type: StreamBatch, Name: "StreamBatch", Kinds: participantKinds, Since: version.Initial},
	{Type: UnversionedCatalogWrite, Name: "UnversionedCatalogWrite", Kinds: inventoryKinds, Since: version.Initial, IsRetired: true},
	{Type: CatalogWrite, Name: "CatalogWrite", Kinds: inventoryKinds, Since: version.Initial},
	{Type: ParticipantReconciled, Name: "ParticipantReconciled", Kinds: participantKinds, Since: version.Initial},
	{Type: BatchWithRows, Name: "BatchWithRows", Kinds: []layout.Kind{layout.Payment}, Since: version.Initial},
	{Type: Refusals, Name: "Refusals", Kinds: inventoryKinds, Since: version.Initial},
	{Type: StockVerified, Name: "StockVerified", Kinds: inventoryKinds, Since: version.Initial},

	{Type: Maintenance, Name: "Maintenance", Kinds: dataKinds, Since: version.Initial},
	{Type: RollbackReport, Name: "RollbackReport", Kinds: dataKinds, Since: version.Initial, IsRetired: true},
	{Type: Reshard, Name: "Reshard", Kinds: dataKinds, Since: version.Initial},

	{Type: SwapTopology, Name: "SwapTopology", Kinds: metadataKinds, Since: version.Initial},

	{Type: History, Name: "History", Kinds: allKinds, Since: version.Initial},
	{Type: MissingPoint, Name: "MissingPoint", Kinds: dataKinds, Since: version.Second},
}

// Find returns the definition of a command type in a kind of group.
func Find(kind layout.Kind, commandType byte) (definition Definition, exists bool) {
	for _, d := range registry {
		if d.Type == commandType && slices.Contains(d.Kinds, kind) {
			return d, true
		}
	}
	return Definition{}, false
}

// CheckProposal returns an error unless a leader may propose the command type while the cluster version active holds.
func CheckProposal(kind layout.Kind, commandType byte, active version.Version) error {
	switch d, exists := Find(kind, commandType); {
	case !exists || d.IsRetired:
		return fmt.Errorf("the type %d is retired or not of its kind", commandType)
	case d.Since > active:
		return fmt.Errorf("%s needs cluster version %d, but %d is active", d.Name, d.Since, active)
	}
	return nil
}
