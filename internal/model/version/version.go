// Package version defines the cluster version, which selects the messages, log commands and formats in use.
package version

// Version is a cluster version. Zero is invalid.
type Version uint16

// Initial covers everything that existed when versions were introduced, and so the data of all earlier releases.
const Initial Version = 1
