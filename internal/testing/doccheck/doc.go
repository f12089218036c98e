// Package doccheck has the tests of the documents: their links, and the journal's index.
package doccheck
