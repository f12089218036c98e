// Package formats has the tests that freeze the numbers, encodings and replicated rules of each released cluster version.
// Packages with private encodings have their own TestFormatsAreFrozen.
package formats
