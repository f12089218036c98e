package csvimport

import (
	"fmt"
	"strings"
)

const maxListedErrors = 50

// errorList collects the errors of a file's rows, and keeps the text of the first ones.
type errorList struct {
	messages []string
	count    int
}

func (l *errorList) add(format string, arguments ...any) {
	l.count++
	if l.count <= maxListedErrors {
		l.messages = append(l.messages, fmt.Sprintf(format, arguments...))
	}
}

// join returns nil if the list is empty.
func (l *errorList) join(summary string) error {
	if l.count == 0 {
		return nil
	}
	text := strings.Join(l.messages, "\n")
	if l.count > len(l.messages) {
		text += fmt.Sprintf("\nand %d more", l.count-len(l.messages))
	}
	return fmt.Errorf("%s; errors: %d\n%s", summary, l.count, text)
}
