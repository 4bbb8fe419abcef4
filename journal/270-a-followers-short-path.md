# 270. A follower's short path
