# PromQL on the replicas
