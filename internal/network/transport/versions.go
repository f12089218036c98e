package transport

import "heathmoor.example/checkoutdb/internal/model/version"

func (t *Transport) getVersionOffer() version.Offer {
	return version.Offer{Supported: t.options.SupportedVersions, Active: max(t.versionGate.GetActive(), t.options.SupportedVersions.Min)}
}

// ActivateVersion disconnects and refuses the peers that do not support active. It must precede the first message of that version.
func (t *Transport) ActivateVersion(active version.Version) {
	t.versionGate.Activate(active)
	t.options.Loop.Call(func() {
		for c := range t.connections {
			if err := t.getVersionOffer().CheckPeer(c.versionOffer); err != nil {
				c.rejectInput(err)
			}
		}
	})
}
