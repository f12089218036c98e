package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

func (c *cluster) getDataDirectory(name string) string {
	return filepath.Join(c.directory, "cluster", "data", name)
}

func (c *cluster) getImagePath(name string) string {
	return filepath.Join(c.directory, "cluster", name+".img")
}

func (c *cluster) mountDisk(name string) error {
	return runProgram("mount", "-o", "loop", c.getImagePath(name), c.getDataDirectory(name))
}

// createDisks moves each node's data directory to its own ext4 image.
func (c *cluster) createDisks() error {
	if err := c.runCommand("fault", "stop", "all"); err != nil {
		return err
	}
	for _, n := range c.nodes {
		if err := cmp.Or(os.MkdirAll(c.getDataDirectory(n.name), 0o700),
			runProgram("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", "-T", "largefile", "-N", "20000", "-d", c.getDataDirectory(n.name), c.getImagePath(n.name), "4G"),
			c.mountDisk(n.name), os.Remove(filepath.Join(c.getDataDirectory(n.name), "lost+found"))); err != nil {
			return err
		}
	}
	return cmp.Or(c.runCommand("fault", "restart", "all"), c.runCommand("status", "--wait", "60s"))
}

func (c *cluster) unmountDisks() {
	for _, n := range c.nodes {
		_ = runProgram("umount", c.getDataDirectory(n.name))
	}
}

// injectPowerLoss kills nodes, discards their unsynced writes, and starts them as after a reboot.
// An unsynced marker file on each disk shows whether the discarding works.
func (c *cluster) injectPowerLoss(random *rand.Rand, findLeader func(*rand.Rand) string) string {
	leader, zone, role := findLeader(random), string("abc"[random.IntN(3)]), pickItem(random, []string{"order", "payment"})
	isTarget := pickItem(random, []func(node) bool{
		func(node) bool { return true },
		func(n node) bool { return n.name == leader },
		func(n node) bool { return n.zone == zone },
		func(n node) bool { return n.zone != zone },
		func(n node) bool { return strings.Contains(n.name, role) },
	})
	var names []string
	for _, n := range c.nodes {
		if isTarget(n) {
			names = append(names, n.name)
		}
	}
	c.powerMutex.Lock()
	defer c.powerMutex.Unlock()
	if err := c.runUnlockedCommand("fault", append([]string{"kill"}, names...)...); err != nil {
		return err.Error()
	}
	var err error
	getMarkerPath := func(name string) string { return filepath.Join(c.getDataDirectory(name), "unsynced-marker") }
	for _, name := range names {
		err = errors.Join(err, os.WriteFile(getMarkerPath(name), []byte(name), 0o600), shutDownFilesystem(c.getDataDirectory(name)))
	}
	lostCount := 0
	for _, name := range names {
		err = errors.Join(err, runProgram("umount", c.getDataDirectory(name)), c.mountDisk(name))
		if content, _ := os.ReadFile(getMarkerPath(name)); len(content) == 0 {
			lostCount++
		}
		_ = os.Remove(getMarkerPath(name))
	}
	err = errors.Join(err, c.runUnlockedCommand("fault", append([]string{"restart", "--reboot"}, names...)...))
	return fmt.Sprintf("power loss of %v, %d of %d markers lost: %v", names, lostCount, len(names), err)
}

// injectPacketLoss silently drops all packets to and from the API ports of a leader or of its zone, and partitions those nodes from their peers.
func (c *cluster) injectPacketLoss(random *rand.Rand, leader string, duration time.Duration) string {
	zone, isWholeZone := c.nodes[max(0, slices.IndexFunc(c.nodes, func(n node) bool { return n.name == leader }))].zone, random.IntN(2) == 0
	var names, ports []string
	for _, n := range c.nodes {
		if n.name == leader || isWholeZone && n.zone == zone {
			names, ports = append(names, n.name), append(ports, n.address[strings.LastIndex(n.address, ":")+1:])
		}
	}
	table := fmt.Sprint("historycheck", random.Uint32())
	err := errors.Join(c.runCommand("fault", append([]string{"partition"}, names...)...), runProgram("nft", fmt.Sprintf(
		"table inet %s { chain input { type filter hook input priority 0; tcp dport { %[2]s } drop; tcp sport { %[2]s } drop; }; }", table, strings.Join(ports, ", "))))
	time.Sleep(duration)
	return fmt.Sprintf("cut of %v: %v", names, errors.Join(err, runProgram("nft", "delete", "table", "inet", table), c.runCommand("fault", "heal")))
}

func (c *cluster) getProxyAddress() string { return fmt.Sprint("127.0.0.1:", c.options.basePort+99) }

// reloadProxy writes the installed release's HAProxy file, and starts a process that takes over from the last one.
func (c *cluster) reloadProxy() error {
	if c.options.proxyShare == 0 {
		return nil
	}
	arguments := append([]string{"haproxy", "--config", filepath.Join(c.directory, "cluster", "config"), "--bind", c.getProxyAddress()}, strings.Fields(c.options.proxyFlags)...)
	configuration, err := exec.Command(c.getInstalledPath(), arguments...).Output()
	path := filepath.Join(c.directory, fmt.Sprintf("haproxy-%d.cfg", len(c.proxies)))
	if err = cmp.Or(err, os.WriteFile(path, configuration, 0o600)); err != nil {
		return fmt.Errorf("%v: %w", arguments, err)
	}
	proxy := exec.Command("haproxy", "-f", path)
	if len(c.proxies) > 0 {
		proxy.Args = append(proxy.Args, "-sf", strconv.Itoa(c.proxies[len(c.proxies)-1].Process.Pid))
	}
	logFile, err := os.Create(path + ".log")
	if err != nil {
		return err
	}
	defer logFile.Close()
	proxy.Stdout, proxy.Stderr, proxy.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err = proxy.Start(); err == nil {
		c.proxies = append(c.proxies, proxy)
	}
	return err
}

// countProcesses returns the number of running nodes whose executable has the size of binary.
func (c *cluster) countProcesses(binary string) (processCount int) {
	expected, _ := os.Stat(binary)
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", c.process.Process.Pid))
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for _, pid := range strings.Fields(string(children)) {
			if actual, err := os.Stat("/proc/" + pid + "/exe"); err == nil && expected != nil && actual.Size() == expected.Size() {
				processCount++
			}
		}
	}
	return processCount
}

// runOperatorStep runs one step of --steps. It repeats a command that the concurrent faults make fail.
func (c *cluster) runOperatorStep(step string, random *rand.Rand) (err error) {
	retryFunction := func(function func() error) (err error) {
		for range 8 {
			if err = function(); err == nil {
				break
			}
			fmt.Printf("  %s: %.300v\n", step, err)
			time.Sleep(time.Second)
		}
		return err
	}
	switch step {
	case "roll-forward", "roll-back":
		c.installBinary(map[bool]string{false: c.options.binary, true: c.options.previousBinary}[step == "roll-back"])
		for _, zone := range random.Perm(3) {
			err = errors.Join(err, retryFunction(func() error { return c.runCommand("fault", "restart", "zone:"+string("abc"[zone]), "--graceful") }))
			_ = c.runCommand("status", "--wait", "5s")
			time.Sleep(2 * time.Second)
		}
	case "finalize":
		err = retryFunction(func() error { return c.runCommand("finalize-upgrade") })
	case "grow", "shrink":
		count := map[string]string{"grow": "10", "shrink": "5"}[step]
		err = retryFunction(func() error { return c.runCommand("resize", "--order-nodes", count, "--payment-nodes", count) })
	default:
		return fmt.Errorf("unknown step %q", step)
	}
	return errors.Join(err, retryFunction(c.reloadProxy))
}
