# One control loop at the gateway
