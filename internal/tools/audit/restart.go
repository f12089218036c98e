package audit

import (
	"errors"
	"fmt"
	"os"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// restartDelay lets all nodes learn of a cutover.
const maxRestartCount, restartDelay = 1000, time.Second

// RestartAtCutovers calls runAudit again while a resize invalidates its cursors.
func RestartAtCutovers(runAudit func() error) error {
	err := runAudit()
	for i := 0; i < maxRestartCount && errors.Is(err, client.CursorInvalidated); i++ {
		fmt.Fprintln(os.Stderr, "A resize has replaced a group, so the audit starts again.")
		time.Sleep(restartDelay)
		err = runAudit()
	}
	return err
}
