//go:build failpoints

package failpoint

import "os"

// Active is the planted bug of this process.
var Active = Name(os.Getenv(Variable))
