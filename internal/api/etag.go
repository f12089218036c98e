package api

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"

	"heathmoor.example/checkoutdb/internal/api/decode"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// entityTagPattern matches the first element of a list of entity tags (RFC 9110 8.8.3), with the separators after it.
var entityTagPattern = regexp.MustCompile(`^((?:W/)?"([^"\x00-\x20\x7f]*)")[ \t]*(?:,[ \t,]*|$)`)

func formatETag(version schema.Version) string { return fmt.Sprintf(`"%016x"`, uint64(version)) }

// parseIfMatch converts If-Match, which is nil if absent, to schema.Patch.ExpectedVersions. A tag that is weak, or that
// formatETag cannot have produced, matches no SKU.
func parseIfMatch(header []byte) (versions []schema.Version, err error) {
	rest := bytes.Trim(header, " \t,")
	if header == nil || string(rest) == "*" {
		return nil, nil
	}
	for len(rest) > 0 || len(versions) == 0 {
		match := entityTagPattern.FindSubmatch(rest)
		if match == nil {
			return nil, fmt.Errorf("header If-Match must be * or a list of ETags with their double quotes, got %s", decode.Quote(header))
		}
		number, err := strconv.ParseUint(string(match[2]), 16, 64)
		version := schema.Version(number)
		if err != nil || formatETag(version) != string(match[1]) {
			version = schema.NoVersion
		}
		versions, rest = append(versions, version), rest[len(match[0]):]
	}
	return versions, nil
}
