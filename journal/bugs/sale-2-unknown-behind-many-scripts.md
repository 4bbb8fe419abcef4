# sale-2. With hundreds of long scripts waiting, the proxy still says `unknown`

Open, and without a marked test. It is what remains of history-10, and d0d74786 has it too.

**Found by** a model that tested the fix of history-10.

**How it shows.** With no fault, 600 buyers each sent one long script through the proxy, and 537 got `unknown overloaded`. So did 504 of 600 commands when 200 buyers sent a hold, a script and a hold. With 200 single scripts, none did.

**Cause, guessed.** The proxy's cancellations share a connection with its writes, and the node leaves them unread once that connection's credit is used up. A connection of their own is untried.
