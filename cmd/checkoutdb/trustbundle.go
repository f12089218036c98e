package main

import (
	"context"
	"fmt"
	"strings"

	"heathmoor.example/checkoutdb/internal/tools/operator"
)

type trustBundleCommand struct{ changeFlags }

func (*trustBundleCommand) Help() string {
	return "Storefronts that trust api-bundle.pem instead of ca.pem refuse retired keys. init, add-nodes and replace-node keep that file current; " +
		"run this command after a spare has replaced a machine. It needs the output of init, but none of its keys."
}

func (c *trustBundleCommand) Run(ctx context.Context) error {
	client, err := operator.NewClient(c.Config)
	if err != nil {
		return err
	}
	ctx, cancel := c.limitDuration(ctx)
	defer cancel()
	view, err := client.ReadCurrentConfig(ctx)
	if err != nil {
		return err
	}
	removedNames, trustedNames, err := view.RefreshTrustBundle()
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"path": view.GetTrustBundlePath(), "trusted": trustedNames, "removed": append([]string{}, removedNames...)})
	}
	if len(removedNames) > 0 {
		fmt.Printf("Removed the retired machines %s.\n", strings.Join(removedNames, ", "))
	}
	fmt.Printf("%s has the certificates of %d machines. Copy it to the storefronts.\n", view.GetTrustBundlePath(), len(trustedNames))
	return nil
}
