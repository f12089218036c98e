package backup

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestDeposedLeaderOfRetiredGroupServesNoRead(t *testing.T) {
	for group, name := range map[layout.GroupID][]byte{sim.OrderGroup: sim.CustomerName, sim.InventoryGroup: sim.SKUName, sim.PaymentGroup: sim.CustomerName} {
		sim.RunScript(t, func(s *sim.Scenario) {
			read := schema.Request{Operation: schema.GetRow, Owner: name}
			if group == sim.OrderGroup {
				read = schema.Request{Operation: schema.ListOrders, Owner: name, Limit: 1}
			}
			setMode(s, group, schema.StopWrites)
			sim.RequireEqual("the code before the retirement", s.SubmitAt(s.Client, group, read)().Code, schema.OK)
			deposed := s.GetLeader(group)
			s.HoldMessages(func(m message.Message) bool { return m.To.Node == deposed.ID && m.From.Node != deposed.ID })
			s.FreezeLeader(group)
			version := s.Maintain(group, schema.Maintenance{Action: schema.GetState}).ModeVersion
			s.Maintain(group, schema.Maintenance{Action: schema.Retire, Number: version, Items: []byte("successor")})
			sim.RequireEqual("the code at the new leader", s.SubmitAt(s.Client, group, read)().Code, schema.ClusterRetired)
			sim.RequireEqual("the code at the deposed leader", s.SubmitAt(deposed, group, read)().Code, schema.Unavailable)
		})
	}
}
