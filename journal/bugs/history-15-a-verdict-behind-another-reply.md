# history-15. A verdict waits behind another group's reply

This is part of **K35**, and stays a limit.

**Found by** a model that checked recorded histories against the promises.

**Why no fix exists.** On an ordinary connection, a reply has no name but its place. So one cannot pass an earlier reply whose group has no verdict yet, and that one may not be given a false or needless answer.
A tagged connection, which the Go client uses, has no such order.
