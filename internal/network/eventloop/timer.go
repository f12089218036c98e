package eventloop

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// ScheduleWake makes the flushers run no later than at. Their next results replace it. Unlike Wake, it costs no further
// iteration when a deadline arises after its flusher has run.
func (l *Loop) ScheduleWake(at time.Time) { l.wakeAt = message.GetEarlier(l.wakeAt, at) }
