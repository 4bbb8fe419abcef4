# defaults-21. A users file that could not be read kept revoked secrets valid

**How it showed.** A file that was replaced by one of another owner left the earlier users in force.

**Who found it.** A model that listed what the defaults admit.

**Cause.** Only an absent file counted as empty.

**Fix.** So does one that cannot be read, unless the process has run out of descriptors. A flood of connections could otherwise revoke every user.

**Cost.** A wrong owner locks all users out of that node until it is mended.

**Tests.** TestAFileThatCannotBeReadRevokesEverySecret.
