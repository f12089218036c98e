package main

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"

	"github.com/alecthomas/kong"
)

// A flag or argument is a path if its tag has one of these types or placeholders.
var (
	pathTypes       = []string{"path", "existingfile", "existingdir"}
	pathPlaceholder = regexp.MustCompile(`DIR|FILE|PATH|BACKUP|DUMP`)
)

// remoteLocation matches "scheme://..." and "host:path", also in a comma-separated list, but not a time such as 20:55. The file
// system would take either for a relative path, so a command would report success for data that never left the machine.
var remoteLocation = regexp.MustCompile(`(^|,)[^/,]*(@[^/,]+:|[^0-9/,]:|[0-9]:([^0-9]|$))`)

// refuseURLsAsPaths is a kong.PostBuild function that covers the flags and positional arguments of all commands.
func refuseURLsAsPaths(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if value, isValue := node.(*kong.Value); isValue && (slices.Contains(pathTypes, value.Tag.Type) || pathPlaceholder.MatchString(value.Tag.PlaceHolder)) {
			value.Mapper = localPathMapper{value.Mapper}
		}
		return next(nil)
	})
}

type localPathMapper struct{ kong.Mapper }

// Decode checks the tokens that the inner mapper consumes, because that mapper can make a path absolute.
func (m localPathMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	tokens := slices.Clone(ctx.Scan.PeekAll())
	err := m.Mapper.Decode(ctx, target)
	for _, token := range tokens[:len(tokens)-ctx.Scan.Len()] {
		if remoteLocation.MatchString(token.String()) {
			return fmt.Errorf("%q is a URL or a remote location, expected a local path; start a local name of that form with ./", token.String())
		}
	}
	return err
}
