# HAProxy 3.3 would refuse the generated file

- **Found by** an independent tester (a model), from HAProxy's source. Only HAProxy 2.6 was available, so neither the failure nor the fix ran on 3.3.
- **Cause:** a `defaults` section and the frontend were both named `checkoutdb`. HAProxy 3.1 warns of that, and 3.3 refuses it.
- **Fix:** the section is `checkoutdb-common`. The frontend keeps its name, which logs and statistics show.
- **Test:** `TestOptionsGiveValidConfigurationOrClearError` requires distinct names.
