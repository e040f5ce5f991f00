# Stages that finish a question
