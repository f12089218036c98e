package layout

import (
	"fmt"
	"time"
)

// Settings are the values that an operator can change while the cluster serves.
type Settings struct {
	// DeadNodeTimeout is the silence after which a spare replaces a member.
	DeadNodeTimeout time.Duration `json:"dead_node_timeout_ns"`
	// RetiredGroupRetention is for how long a retired group keeps its files.
	RetiredGroupRetention time.Duration `json:"retired_group_retention_ns"`
}

// MinDeadNodeTimeout leaves the controller time to tell a dead machine from the outage of its zone.
const MinDeadNodeTimeout = 10 * time.Second

var defaultSettings = Settings{DeadNodeTimeout: 5 * time.Minute, RetiredGroupRetention: time.Hour}

type settingField struct {
	name    string
	value   *time.Duration
	minimum time.Duration
}

func (s *Settings) listFields() []settingField {
	return []settingField{
		{"dead_node_timeout", &s.DeadNodeTimeout, MinDeadNodeTimeout},
		{"retired_group_retention", &s.RetiredGroupRetention, 0},
	}
}

// Set parses the value of the setting name. It changes nothing after an error.
func (s *Settings) Set(name, value string) error {
	var names []string
	for _, field := range s.listFields() {
		if names = append(names, field.name); field.name != name {
			continue
		}
		duration, err := time.ParseDuration(value)
		if err != nil || duration < field.minimum {
			return fmt.Errorf("%s is %q; expected a duration of at least %v, such as 90s, 5m or 1h", name, value, field.minimum)
		}
		*field.value = duration
		return nil
	}
	return fmt.Errorf("unknown setting %q; expected one of %q", name, names)
}

// Format returns each value by its name, in the syntax of Set.
func (s Settings) Format() map[string]string {
	values := map[string]string{}
	for _, field := range s.listFields() {
		values[field.name] = field.value.String()
	}
	return values
}
