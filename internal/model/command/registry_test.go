package command

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

func TestTypesAreUniqueWithinKind(t *testing.T) {
	for _, d := range registry {
		for _, kind := range d.Kinds {
			if found, _ := Find(kind, d.Type); found.Name != d.Name {
				t.Errorf("%s and %s both have type %d in %s groups", found.Name, d.Name, d.Type, kind)
			}
		}
	}
}

func TestEveryConstantIsRegistered(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "command.go", nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		if constant, isConstant := node.(*ast.ValueSpec); isConstant {
			if name := constant.Names[0].Name; !slices.ContainsFunc(registry, func(d Definition) bool { return d.Name == name }) {
				t.Errorf("the constant %s has no entry in registry", name)
			}
		}
	}
}

func TestProposalNeedsItsClusterVersion(t *testing.T) {
	const laterType, laterVersion = 200, version.Initial + 1
	original := registry
	t.Cleanup(func() { registry = original })
	registry = append(slices.Clip(registry), Definition{Type: laterType, Name: "Later", Kinds: orderKinds, Since: laterVersion})
	for _, test := range []struct {
		kind        layout.Kind
		commandType byte
		active      version.Version
		isAllowed   bool
	}{
		{layout.Order, laterType, laterVersion, true},
		{layout.Order, laterType, version.Initial, false},
		{layout.Payment, laterType, laterVersion, false},
		{layout.Order, AcceptedLoss, laterVersion, false},
	} {
		if err := CheckProposal(test.kind, test.commandType, test.active); (err == nil) != test.isAllowed {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

// The golden values have each command's number, kinds and version, but not whether a leader may still propose it.
func TestRetiredCommandsAreListed(t *testing.T) {
	expected := []string{"RestoredBackup", "AcceptedLoss", "DataLossAcknowledgement", "UnversionedCatalogWrite", "RollbackReport"}
	for _, d := range registry {
		if d.IsRetired != slices.Contains(expected, d.Name) {
			t.Errorf("%s has IsRetired %t", d.Name, d.IsRetired)
		}
	}
}
