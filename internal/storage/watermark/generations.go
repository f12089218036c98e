package watermark

// generationsName is the file of a gateway that cannot write its data directory.
const generationsName = "generations"

// SaveGenerations keeps encoded until the next reboot. It must be at least as long as the stored one.
func (s *Store) SaveGenerations(encoded []byte) error {
	if s == nil {
		return nil
	}
	return s.files.writeFile(generationsName, encoded)
}

// ReadGenerations returns the last argument of SaveGenerations, or nil.
func (s *Store) ReadGenerations() ([]byte, error) { return s.files.readFile(generationsName) }
