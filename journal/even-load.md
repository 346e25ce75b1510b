# Few nodes for a wide question, and even load
