package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestFirstRunInstructionsWorkAsPrinted(t *testing.T) {
	t.Parallel()
	clustertest.FindTool(t, "curl")
	binary, directory, readme := clustertest.BuildBinary(t), t.TempDir(), readProjectFile(t, "README.md")
	clustertest.ReserveCapacity(t)
	basePort := clustertest.ReservePorts(t, 20)
	arguments := strings.Fields(regexp.MustCompile(`go run ./cmd/checkoutdb (dev [^#\n]*)`).FindStringSubmatch(readme)[1])
	dev := clustertest.StartProgram(t, directory, binary, append(arguments, fmt.Sprint("--base-port=", basePort))...)
	output := dev.WaitForOutput("curl ")
	readmeCheckout := regexp.MustCompile("(?m)^curl [^`]*").FindString(readme)
	for command, expected := range map[string]string{
		strings.Replace(readmeCheckout, ":7101", fmt.Sprint(":", basePort+1), 1):         `"order_id"`,
		"curl " + regexp.MustCompile(`Status page +(\S+)`).FindStringSubmatch(output)[1]: "<title>checkoutdb status",
		regexp.MustCompile(`.* status --config .*`).FindString(output):                   "payment-5",
	} {
		if actual := requireProgram(t, directory, "sh", "-c", command); !strings.Contains(actual, expected) {
			t.Errorf("%q printed %q, expected %q", command, actual, expected)
		}
	}
}
