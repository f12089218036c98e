package schema

import "time"

// MinLeaseDuration covers a nearby client's delayed acknowledgment and a commit. A patch that loses a race asks LeaseSKU for what it needed.
const MinLeaseDuration = 100 * time.Millisecond
