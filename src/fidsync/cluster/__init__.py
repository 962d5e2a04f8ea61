"""Both sites as processes on one host: launcher, certificates and link emulator."""
