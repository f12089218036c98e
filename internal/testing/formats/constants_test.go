package formats

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/golden"
)

// frozenConstants has, by package, a pattern for "NAME TYPE" of the constants that are stored or sent.
var frozenConstants = map[string]string{
	"model/message":             ` (Type|Port)$`,
	"model/schema":              ` (Operation|Code|Mode|Action|Section|HoldStatus)$|^(MaxAmount|M\w+Sequence|MaxPartitionCount|MaxPageSize) `,
	"model/state":               ` Table$|^HashSize `,
	"model/layout":              ` (Kind|GroupState|OperationKind)$|^(SlotCount|ReplicaCount|MetadataGroup\w+|RetiredGeneration) `,
	"model/raftlog":             ` Damage$|^givenUpBit `,
	"core/admission":            ` Priority$`,
	"core/commit":               ` (ItemType|ChangeKind|Status|Verdict)$|^OpeningNumber `,
	"core/commit/reconcile":     ` Loss$`,
	"core/commit/coordinator":   `^metadataVersion `,
	"core/commit/participant":   `^metadataVersion `,
	"core/metadata":             ` reportKind$`,
	"core/replication/liveness": ` Condition$`,
	"core/replication/recovery": `^(CreatedTerm|firstRecoveredTerm|termGap) `,
	"core/reshard":              ` (Phase|action|messageKind)$`,
	"core/rpc":                  `^gatewayShift `,
	"network/transport":         ` frameKind$|^(protocolVersion|MaxPayloadSize) `,
	"node":                      ` streamKind$|^(wideGenerationsFormat|(diskID|firstGroup|generations|settings)FileName) `,
	"storage/nodefile":          `^TopologyName `,
	"storage/store":             `^(formatVersion|(error|rows|end|damage)Frame) `,
	"storage/wal":               `^(formatVersion|flag\w+) `,
	"storage/watermark":         `^(defaultParent|\w+Name) `,
	"tools/backupfile":          `^formatVersion `,
	"config":                    `^formatVersion `,
}

// sentinelPattern matches the constants that follow the last value of a type.
var sentinelPattern = regexp.MustCompile(`^(\w+End|TableCount|\w+(Kind|Priority)Count|PriorityCount)$`)

// listConstants evaluates a package's constants without its imports.
func listConstants(t *testing.T, directory string) (constants []*types.Const) {
	paths, _ := filepath.Glob(filepath.Join("../..", directory, "*.go")) // The pattern is valid.
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(fileSet, path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	checked, _ := (&types.Config{IgnoreFuncBodies: true, Error: func(error) {}}).Check(directory, fileSet, files, nil) // Each import fails.
	pattern := regexp.MustCompile(frozenConstants[directory])
	for _, name := range checked.Scope().Names() {
		constant, isConstant := checked.Scope().Lookup(name).(*types.Const)
		if isConstant && !sentinelPattern.MatchString(name) && pattern.MatchString(name+" "+getTypeName(constant)) {
			constants = append(constants, constant)
		}
	}
	if len(constants) == 0 {
		t.Errorf("no constant of %s matches %s", directory, pattern)
	}
	return constants
}

func getTypeName(constant *types.Const) string {
	return types.TypeString(constant.Type(), func(*types.Package) string { return "" })
}

func TestConstantsAreFrozen(t *testing.T) {
	values := golden.Values{}
	for directory := range frozenConstants {
		for _, constant := range listConstants(t, directory) {
			values["const "+path.Base(directory)+"."+constant.Name()] = constant.Val().ExactString()
		}
	}
	golden.Require(t, "constants", values)
}

func TestEveryMessageTypeHasGoldenBytes(t *testing.T) {
	names := golden.ListNames(t)
	for _, constant := range listConstants(t, "model/message") {
		if name := "message." + constant.Name(); getTypeName(constant) == "Type" && !slices.Contains(names, name) {
			t.Errorf("no TestFormatsAreFrozen adds %s", name)
		}
	}
}
